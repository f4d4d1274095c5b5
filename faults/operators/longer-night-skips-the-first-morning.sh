#!/bin/bash
# A limit holds from 00:00 to 06:00 of each day, from a date on. Before that date its hours are widened to 22:00-06:00.
# Right (limits.md: `limit set` "changes a limit without lifting it", and "keeps what you leave out"): it still holds on the first morning. CONTROL=1 widens them to 00:00-08:00.
# Wrong: its start moves to 22:00 of that date, so the six hours that both the old and the new hours have are not limited.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
export TZ=UTC; roots; day=$(date -d '+3 days' +%F)
hours=22:00-06:00; [ -z "${CONTROL:-}" ] || hours=00:00-08:00
wl limit add night 150kW --daily 00:00-06:00 --from "$day" --no-wait && wl limit set night --daily $hours --no-wait || exit 2
wl limit list --json | jq -e --arg first "${day}T00:00:00Z" '.limits[0].from <= $first'
