#!/bin/bash
# Needs a real Slurm: see slurmlib.sh. Four jobs take turns of 5 s on all nodes, which is the default of OverSubscribe=FORCE. A reconciliation comes every 20 s.
# Right (slurm.md): each job's node time follows Slurm's time used, to about 3 s. ed9150f: the third suspended job of each list is forgotten,
# and its turns are neither billed nor a gap. CONTROL=1 has three jobs.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c 'ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash "$0"' "$0"
NODES='n[01-04]'; . "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/slurmlib.sh"
CAP=12kW up; slurm SelectType=select/linear PreemptType=preempt/partition_prio PreemptMode=SUSPEND,GANG SchedulerTimeSlice=5
scontrol update PartitionName=batch OverSubscribe=FORCE:4
ids=(); for n in $(seq $((CONTROL ? 3 : 4))); do ids+=("$(submit -N4 -A "a$n" --wrap 'sleep 1000')"); done; sleep 3
for _ in 1 2 3 4; do squeue -h -o '%a %T %M'; reconcile || exit 2; sleep 20; done
reconcile; scancel "${ids[@]}"; sleep 3; reconcile; sleep 4; try usage
as_slurm "${ids[@]}"
