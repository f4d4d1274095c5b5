#!/bin/bash
# A limit is added in UTC for 02:00 to 06:00 of each day, from a day next week. Its zone is then corrected to Chicago's.
# Right: its first day stays the one that was typed. CONTROL=1 corrects it to Berlin's.
# Wrong: it starts a day earlier. One of whole days "from tomorrow" so cuts the machine at once.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
export TZ=UTC; roots; day=$(date -d '+7 days' +%F)
zone=America/Chicago; [ -z "${CONTROL:-}" ] || zone=Europe/Berlin
wl limit add night 150kW --daily 02:00-06:00 --from "$day 02:00" && wl limit set night --zone $zone || exit 2
wl limit list --json | jq -e --arg start "${day}T02:00" '.limits[0].from | startswith($start)'
