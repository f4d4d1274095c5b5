#!/bin/bash
# After a restore, half of the nodes answer 6 s late. The roots take those to be at their highest settings, which is no measurement.
# Right: the record has no mean or peak above the limit, which the draw never passed.
. "$(dirname "$0")/../lib/lib.sh"
CAP=80kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-32]'; agent 'n[33-64]' late; sleep 3; cd "$D" || exit 2
wl limit add dr 80kW --from +3s >/dev/null && wl backup b >/dev/null || exit 2
kill -STOP "$PID_agentlate"; for n in 1 2 3; do stop root$n; done; restoring=()
for n in 1 2 3; do rm -r "data-$n"; wl restore --live b --id $n --data "data-$n" --cap 80kW --exit &>/dev/null & restoring+=($!); done
wait "${restoring[@]}"; for n in 1 2 3; do root $n; done; confirm; sleep 9; try limit show dr
wl limit show dr --json | python3 -c 'import json, sys; p = json.load(sys.stdin)["periods"][0]; sys.exit((p["peak_w"] or 0) > 80000 or p["unmeasured_s"] < 2)'
