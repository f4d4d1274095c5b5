#!/bin/bash
# A script that follows the utility's signal repeats `cap set 100kW --ramp 2kW/min` 20 times during the ramp. Then a floor is set on a node that is down.
# Right: `status` lists that change as pending, with its node, and warns that it is overdue. 541ef50: it lists nothing. After 1,000 repeats, `floor set`, `slurm on`
# and every other change of nodes is refused until the ramp ends: "1011 changes are still waiting for nodes; `wattlease status` names those".
# CONTROL=1 sets the cap once.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[02-64]'; sleep 3; times=20; [ "$CONTROL" ] && times=1
for i in $(seq $times); do wl cap set 100kW --ramp 2kW/min >/dev/null; done
try floor set n01 1.3kW --wait 8s; wl status | grep -E '^(limit|pending|warning)' | tee "$D/status"
grep -q '^pending.*waits for n01' "$D/status"
