#!/bin/bash
# Two limits end with a day. One is daily from 22:00 to 06:00 and is moved to another zone. The other holds all day and is then given those hours.
# Right (limits.md: a series ends "with that day and its night"): both last until 06:00 after that day. CONTROL=1 names the day again in each change.
# Wrong: both end at midnight, so the last night has no limit for six of its eight hours.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
export TZ=UTC; roots; first=$(date -d '+2 days' +%F) last=$(date -d '+4 days' +%F) again=()
[ -z "${CONTROL:-}" ] || again=(--until "$last")
wl limit add moved 150kW --daily 22:00-06:00 --from "$first" --until "$last" --zone Asia/Dhaka && wl limit add dated 150kW --from "$first" --until "$last" || exit 2
wl limit set moved --zone UTC "${again[@]}" && wl limit set dated --daily 22:00-06:00 "${again[@]}" || exit 2
wl limit list --json | jq -e --arg night "$(date -d "$last + 1 day" +%F) 06:00 UTC" 'all(.limits[]; .when | endswith($night))'
