#!/bin/bash
# A limit of 100kW is added 1 to 2 s before its start, while the manager stalls for 2.5 s.
# Right: the command waits until the limit is enforced, as every change does but `cap set --ramp`, or exits 5.
# 541ef50: exit 0 at once, whatever --wait says, with the settings at 190kW; they still are at the limit's start. CONTROL=1 leaves out --from.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; from=(--from "$(date -d '+2 sec' +%FT%T%:z)"); [ "$CONTROL" ] && from=()
kill -STOP $PID_manager; (sleep 2.5; kill -CONT $PID_manager) & stall=$!
wl limit add dr 100kW "${from[@]}" --wait 20s; code=$?; settings=$(sum); wait $stall
echo "exit $code, with the settings at $settings W"; [ $code = 5 ] || [ "$settings" -le 100000 ]
