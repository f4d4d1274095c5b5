#!/bin/bash
# Power is ample. A low partition's jobs have a maximum of 1.5kW. Slurm suspends one for an urgent job, which has a minimum of 2.4kW and wants 2.5kW.
# Right: the urgent job has its watts within 10 s, as the other no longer runs. CONTROL=1 gives the low partition no maximum.
# Wrong: Slurm runs no hook for a suspension, so the two seem to share the node, and it is held at 1.5kW until the next list, up to 30 s later.
# shellcheck source=/dev/null
for lib in lib slurmlib; do source "$(dirname "$0")/../lib/$lib.sh"; done
up; slurm SelectType=select/linear PreemptType=preempt/partition_prio PreemptMode=SUSPEND,GANG
low='{priority: low, max: 1.5kW}'; [ -z "${CONTROL:-}" ] || low=low
printf 'batch: %s\nurgent: {priority: high, min: 2.4kW}\n' "$low" >"$D/c/partitions.yaml"
scontrol update PartitionName=urgent PriorityTier=5 || exit 2
submit -w n01 --wrap 'sleep 100'
until grep -qs 'prolog_slurmctld 1 ' "$D/hook.log"; do sleep 0.2; done
sleep 2; reconcile || exit 2
submit -p urgent -w n01 --wrap 'sleep 100'
until grep -q 'prolog_slurmctld 2 ' "$D/hook.log"; do sleep 0.2; done
sleep 12; squeue -h -j 1 -o %T | grep SUSPENDED || exit 2
wl why 2
wl job list --json | jq -e '.jobs[] | select(.id == "2") | .draw_w >= 2400'
