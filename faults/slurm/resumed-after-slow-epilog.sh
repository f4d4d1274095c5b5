#!/bin/bash
# Needs a real Slurm: see slurmlib.sh. An urgent job preempts a scavenger by suspending it. The site has a node Epilog of 6 s (a health check), and Slurm resumes the
# scavenger only after that, though EpilogSlurmctld has run at its start. One reconciliation falls into those 6 s.
# Right: "one that was preempted comes back when the last job on its nodes ends": it is listed as low while it runs again, and that time is billed or shown as a gap.
# cf1896d: the list ends it and forgets it, since no job is on its nodes. It is served as normal and is in no record until the next list. CONTROL=1 leaves that reconciliation out.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c 'ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash "$0"' "$0"
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/slurmlib.sh"
CAP=190kW; up; echo 'batch: low' >"$D/c/partitions.yaml"; printf '#!/bin/sh\n/bin/sleep 6\n' >"$D/epilog"; chmod +x "$D/epilog"
slurm SelectType=select/linear PreemptType=preempt/partition_prio PreemptMode=SUSPEND,GANG "Epilog=$D/epilog"; scontrol update PartitionName=urgent PriorityTier=10
await() { for _ in $(seq 150); do [ "$(squeue -h -j "$1" -o %T)" = "$2" ] && return; sleep 0.2; done; exit 2; }
low=$(submit -N4 -A filler --wrap "for i in \$(seq 20); do sleep 1; done"); await "$low" RUNNING; sleep 2
high=$(submit -N4 -p urgent -A storm --wrap 'sleep 6'); await "$low" SUSPENDED; reconcile; await "$high" COMPLETING; sleep 1; squeue
[ "$CONTROL" ] || reconcile; await "$low" RUNNING; sleep 5; squeue; try job list; listed=$(wl job list | grep -c "^$low .*low")
await "$low" COMPLETING; sleep 2; try job show "$low"; try usage --csv
[ "$listed" = 1 ]
