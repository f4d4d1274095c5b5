#!/usr/bin/env bash
# A limit of 14:00-18:00 a day begins one evening at 20:00, so its first period is on the day after.
# Right: `limit set` "keeps what you leave out", so earlier hours begin on that day after too.
# Wrong: the start is moved back, and the machine is cut for five hours before the time that was given. CONTROL=1: later hours.
source "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up
eve=$(date -ud +2days +%F) hours=13:00-18:00; [[ -z ${CONTROL:-} ]] || hours=15:00-18:00
wl limit add peak 120kW --zone UTC --from "$eve 20:00" --daily 14:00-18:00 || exit 2
try limit set peak --daily $hours
(($(date -d "$(wl limit list --json | jq -r '.limits[0].from')" +%s) >= $(date -ud "$eve 20:00" +%s)))
