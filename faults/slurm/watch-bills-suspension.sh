#!/bin/bash
# Needs a real Slurm: see slurmlib.sh.
# Right, by slurm.md, Suspended jobs ("Its node time follows what squeue shows as its time used, to about 3 s"); CHANGELOG ("No job pays for a suspension that Slurm shows").
# Plain use: the packaged `slurm reconcile --watch`, a qos.yaml, and small jobs that keep starting elsewhere, so that it lists every 2 s. A job is preempted, and its preemptor's
# nodes then spend 40 s in their epilogs. Every list shows the job as SUSPENDED with the same time used, yet it is billed about half of those 40 s, as measured energy with no gap.
# CONTROL=1 starts no small jobs, so lists come every 30 s.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c 'ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash "$0"' "$0"
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/slurmlib.sh"
printf '#!/bin/sh\n[ -e %s/slow-$SLURM_JOB_ID ] && sleep 40; exit 0\n' "$D" >"$D/epilog"; chmod +x "$D/epilog"
CAP=190kW; up; slurm PreemptType=preempt/partition_prio PreemptMode=suspend,gang "Epilog=$D/epilog"
scontrol update partition=urgent PriorityTier=2; scontrol update partition=batch OverSubscribe=FORCE:1
echo 'premium: high' >"$D/c/qos.yaml"; printf '#!/bin/sh\necho premium\n' >"$D/p/bin/sacctmgr"; chmod +x "$D/p/bin/sacctmgr"; PATH=$D/p/bin:$PATH # this Slurm has no database
timer() { until [ -e "$D/go" ]; do sleep 30 & wl slurm reconcile --token-file "$D/c/slurm.token" --watch 30s; wait $!; done; }
small() { while sleep 1; [ ! -e "$D/go" ]; do submit -w n04 -p urgent -A small --wrap 'sleep 100' >"$D/small"; sleep 2.5; scancel "$(cat "$D/small")"; done; }
small2() { while sleep 1; [ ! -e "$D/go" ]; do submit -w n03 -p urgent -A small --wrap 'sleep 100' >"$D/small2"; sleep 2.5; scancel "$(cat "$D/small2")"; done; }
bg timer timer; [ "$CONTROL" ] || { bg small small; sleep 1.7; bg small2 small2; }
victim=$(submit -w 'n0[1-2]' -A victim --wrap "until [ -e $D/go ]; do sleep 0.2; done"); sleep 6
urgent=$(submit -w 'n0[1-2]' -p urgent -A urgent --wrap 'sleep 5'); touch "$D/slow-$urgent"
for _ in 1 2 3 4 5; do sleep 10; squeue -h -j "$victim,$urgent" -o '%a %T %M' | paste -s; done
touch "$D/go"; sleep 7; reconcile; sleep 2; try job show "$victim"; try usage
as_slurm "$victim"
