#!/bin/bash
# A job dips for 1 s in every 7, under a cap that never binds. `ramp set` then holds it near its dips.
# Right: the preview says that the job would lose power, or the job keeps it. f1db4f7: "no job would lose or gain power", and its draw halves. CONTROL=1 has no dips.
. "$(dirname "$0")/../lib/lib.sh"
printf '0,3100\n4,%s\n5,3100\n6,3100\n' "$([ "$CONTROL" ] && echo 3100 || echo 1400)" >"$D/trace"
CAP=198.4kW roots --device inband; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; bg agent "$WL" node --name "$NODES" --listen "$NET.20:0" --trace "$D/trace"; sleep 4
wl job start 1 "$NODES" --priority high || exit 2
sleep 22; preview=$(wl ramp set 12kW/min --dry-run) && wl ramp set 12kW/min || exit 2
sleep 22; settings=$(sum)
echo "$preview"; echo "the settings then sum to $settings W, of 198400"
((settings > 170000)) || [[ $preview != *"no job would lose"* ]]
