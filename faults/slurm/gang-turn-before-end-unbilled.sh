#!/bin/bash
# Needs a real Slurm: see slurmlib.sh. Two jobs take turns. A reconciliation sees one suspended. That one gets its turn, and 15 s into it the other is cancelled.
# Right (slurm.md): the next reconciliation "records what it has run meanwhile as a run that nobody measured". ed9150f: the end notice resumes the job
# with the last list's time used, and the 15 s are neither billed nor a gap. CONTROL=1 cancels the other job after that reconciliation.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c 'ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash "$0"' "$0"
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/slurmlib.sh"
CAP=190kW up; slurm SelectType=select/linear PreemptType=preempt/partition_prio PreemptMode=SUSPEND,GANG SchedulerTimeSlice=20
scontrol update PartitionName=batch OverSubscribe=FORCE:2
await() { for _ in $(seq 300); do [ "$(squeue -h -t all -j "$1" -o %T)" = "$2" ] && return; sleep 0.2; done; exit 2; }
first=$(submit -N4 -A first --wrap 'sleep 1000'); await "$first" RUNNING
second=$(submit -N4 -A second --wrap 'sleep 1000'); await "$second" SUSPENDED; reconcile || exit 2
await "$second" RUNNING; sleep 15
[ "$CONTROL" ] || scancel "$first"
sleep 2; reconcile; [ -z "$CONTROL" ] || scancel "$first"
sleep 4; scancel "$second"; sleep 2; reconcile; sleep 3; try job show "$second"
as_slurm "$first" "$second"
