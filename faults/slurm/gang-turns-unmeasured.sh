#!/bin/bash
# Needs a real Slurm with slurmdbd: see dbdlib.sh. Two jobs take turns of 10 s on a node, which draws 1.3kW for one and 2.4kW for the other. A reconciliation comes every 30 s.
# Right: each is billed its own turns at its own draw, with no gap. f1db4f7 leaves most of them unmeasured. CONTROL=1 runs them on two nodes.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c 'ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash "$0"' "$0"
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/slurmlib.sh"; . "$(dirname "$0")/../lib/dbdlib.sh"
CAP=190kW; up; accounted SelectType=select/linear PreemptMode=GANG SchedulerTimeSlice=10; accounts greedy frugal; scontrol update PartitionName=batch OverSubscribe=FORCE:2
job() { submit -w "$3" -A "$1" --wrap "while sleep 0.1; do $WL device hold $3 $2; done"; }
job greedy 2.4kW n01; job frugal 1.3kW "n0$((CONTROL ? 2 : 1))"
for _ in 1 2; do sleep 30; time reconcile || exit 2; done
sleep 5; scancel -u root; sleep 3; reconcile; sleep 4; try job show 2
as_sacct greedy 2400 && as_sacct frugal 1300
