#!/bin/bash
# Needs a real Slurm: see slurmlib.sh. What Slurm does without running a hook, and a job in several parts.
# Right: a job that was preempted by suspension is back as soon as the urgent one ends, and one that an operator suspended is not. A job whose
# epilog was lost is billed until its true end. The hook and a reconciliation give a heterogeneous job's parts the same ids.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c 'ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash "$0"' "$0"
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/slurmlib.sh"
CAP=190kW; up; slurm PreemptType=preempt/partition_prio PreemptMode=SUSPEND,GANG "PartitionName=express Nodes=ALL PriorityTier=9 OverSubscribe=FORCE:1 PreemptMode=off"
listed() { wl job list | awk 'NR > 1 { print $1 }' | sort | xargs; }
want() { echo "$1: '$(listed)', want '$2'"; [ "$(listed)" = "$2" ] || bad=1; }
bad=0; low=$(submit -w n01 --wrap 'sleep 200'); held=$(submit -w n02 --wrap 'sleep 200'); sleep 3; scontrol suspend "$held"
high=$(submit -p express -w 'n[01-02]' -N2 --wrap 'sleep 200'); sleep 6; squeue; reconcile; want "while preempted" "$high"
scancel "$high"; sleep 3; squeue; want "after the urgent job" "$low"; scancel "$low" "$held"; sleep 4

lost=$(submit -w n03 -A lost --wrap 'sleep 4'); sleep 2.5; cp "$D/hook" "$D/hook.kept"; echo '#!/bin/sh' >"$D/hook"; sleep 15; cat "$D/hook.kept" >"$D/hook"
want "with its epilog lost" "$lost"; reconcile; sleep 2; try job show "$lost"
wl usage --csv | awk -F, '$1 == "lost" && $3 > 3.5 && $3 < 6.5 && $4 < 1.01 * 2500 * $3 { ok = 1 } END { exit !ok }' || bad=1

het=$(submit -N1 : -N2 --wrap 'sleep 200'); sleep 6; want "from the hook" "$het+0 $het+1"; reconcile; want "from squeue" "$het+0 $het+1"
wl job priority "$het" high; (($(wl job list | grep -c high) == 2)) || bad=1
scancel "$het"; sleep 4; want "once cancelled" ""; exit $bad
