#!/bin/bash
# Needs a real Slurm: see slurmlib.sh. Two jobs take turns of 5 s on the same nodes, and an urgent one preempts both. Only one resumes at its end.
# Right: each is billed the time that Slurm counts. 541ef50: each is billed whole periods between reconciliations.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c 'ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash "$0"' "$0"
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/slurmlib.sh"
CAP=190kW; up; slurm SelectType=select/linear PreemptType=preempt/partition_prio PreemptMode=SUSPEND,GANG SchedulerTimeSlice=5
scontrol update PartitionName=urgent PriorityTier=10; scontrol update PartitionName=batch OverSubscribe=FORCE:2
job() { submit -N4 -A "$1" --wrap 'for i in $(seq 200); do sleep 0.1; done'; }
first=$(job first) second=$(job second); sleep 8; reconcile || exit 2
urgent=$(submit -N4 -p urgent -A urgent --wrap 'sleep 8'); sleep 4
for _ in $(seq 9); do squeue -h -o '%a %T %M'; reconcile; [ "$(squeue -h)" ] || break; sleep 12; done
sleep 4; try usage; try job show "$first"; try job show "$second"
as_slurm "$first" "$second" "$urgent"
