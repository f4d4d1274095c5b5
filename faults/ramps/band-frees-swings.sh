#!/bin/bash
# No fault. A job draws 3kW on each of 64 nodes, and dips to 1.5kW for 1 s in 7: a swing of 96kW. The ramp is 60kW/min, with a band of 110kW.
# Right: the job keeps its 3kW, also after the leader is killed. CONTROL=1 leaves the band out, as f1db4f7 must, and the job loses nearly half.
. "$(dirname "$0")/../lib/lib.sh"
printf '0,3kW\n6,1.5kW\n7,3kW\n' >"$D/trace"
roots --device inband; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
bg agents "$WL" node --name "$NODES" --listen "$NET.20:0" --trace "$D/trace"; sleep 3
{ wl job start training "$NODES" && if [ "${CONTROL:-}" ]; then wl ramp set 60kW/min; else wl ramp set 60kW/min --band 110kW; fi; } || exit 2
sleep 9; stop "root$(leader)"; sleep 9; wl ramp
most=$(for _ in 1 2 3; do sum; sleep 1; done | sort -n | tail -1)
echo "between its dips the job has $most W"; ((most >= 190000))
