#!/bin/bash
# Needs a real Slurm: see slurmlib.sh. Three partition tiers preempt by suspending: a batch job suspends a scavenger, and an urgent job then suspends the batch job.
# A reconciliation sees both suspended. The urgent job ends, and Slurm resumes the batch job only. It runs about 17 s more, to its end.
# Right: those seconds' energy goes to the batch job, or to nobody. The scavenger, which stays suspended, is billed only for its first 3 s (under 60 kJ).
# 57e97dd: the end notice resumes both, the scavenger last, so it counts as the newest: it pays about 110 kJ with no gap, and those seconds are a gap of the batch job. CONTROL=1 leaves the urgent job out.
# shellcheck disable=SC2016
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c 'ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash "$0"' "$0"
. "$(dirname "$0")/../lib/lib.sh"
. "$(dirname "$0")/../lib/slurmlib.sh"
CAP=190kW up
slurm SelectType=select/linear PreemptType=preempt/partition_prio PreemptMode=SUSPEND,GANG
scontrol update PartitionName=urgent PriorityTier=10; scontrol update PartitionName=batch PriorityTier=5; scontrol create PartitionName=scav Nodes=ALL PriorityTier=1
await() { for _ in $(seq 300); do [ "$(squeue -h -t all -j "$1" -o %T)" = "$2" ] && return; sleep 0.2; done; exit 2; }
scav=$(submit -N4 -p scav -A scav --wrap 'sleep 1000'); await "$scav" RUNNING; sleep 2
batch=$(submit -N4 -A batch --wrap "for i in \$(seq 20); do sleep 1; done"); await "$scav" SUSPENDED; reconcile; sleep 2
if [ -z "$CONTROL" ]; then urgent=$(submit -N4 -p urgent -A urgent --wrap 'sleep 4'); await "$batch" SUSPENDED; reconcile; await "$urgent" COMPLETED; fi
sleep 8; squeue; try job list; scancel "$scav"; await "$batch" COMPLETED; sleep 3; reconcile
try job show "$scav"; try job show "$batch"; try usage --csv
[ "$(wl usage --csv | awk -F, '$1 == "scav" { print $4 }')" -lt 60000 ]
