#!/usr/bin/env bash
# Right: a day in --until "ends the series with that day and its night", and `limit set --until 02:00` "lengthens every day".
# Wrong: the last night still ends at midnight, so the limit is lifted two hours early. CONTROL=1 gives the hours at once.
source "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up
last=$(date -ud +2days +%F) hours=18:00-23:00; [[ -z ${CONTROL:-} ]] || hours=18:00-02:00
wl limit add night 120kW --zone UTC --from "$last 12:00" --until "$last" --daily $hours || exit 2
try limit set night --until 02:00
wl limit list --json | jq -e '.limits[0].until | contains("T02:00")'
