#!/bin/bash
# During the upgrade from 0.1.0, 32 of 128 nodes still run the old agent. The roots hear them all the time, and name them
# in version_mismatch. Slurm suspends them, they fail to power down, and `slurm off` runs as slurm.md has it.
# It takes them for silent and frees their floors, so the settings pass the cap while status says "enforced".
# Right: `slurm off` and `node off` are refused while the agents are heard. CONTROL=1 upgrades those agents too.
NODES='n[001-128]'; . "$(dirname "$0")/../lib/lib.sh"
"$OLD" init "$D/c" --nodes "$NODES" --cap 250kW --roots "$NET.1,$NET.2,$NET.3" >/dev/null
for n in 1 2 3; do bg root$n "$OLD" root --id $n --data "$D/data-$n" --create; done
bg manager "$OLD" manager --id 1 --listen "$NET.10:0"
bg agent1 "$OLD" node --name 'n[001-096]' --listen "$NET.20:0"; bg agent2 "$OLD" node --name 'n[097-128]' --listen "$NET.21:0"; sleep 4
for n in 1 2 3; do stop root$n; done; for n in 1 2 3; do root $n; done
stop manager; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
stop agent1; bg agent1 "$WL" node --name 'n[001-096]' --listen "$NET.20:0"
[ -n "$CONTROL" ] && { stop agent2; bg agent2 "$WL" node --name 'n[097-128]' --listen "$NET.21:0"; }
sleep 10; try slurm off 'n[097-128]' --wait 8s; sleep 8
kill -0 "$PID_agent2" && echo "the agent of n[097-128] still runs"; wl status | grep -E '^(cap|nodes|warning)' | cut -c1-170
s=$(sum); echo "settings of $s W under a cap of 250000 W"; ((s <= 250000))
