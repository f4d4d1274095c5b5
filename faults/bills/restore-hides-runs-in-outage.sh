#!/bin/bash
# Needs a real Slurm with its database: see dbdlib.sh. The roots are down for 30 s. Early in that outage one job is resumed, and another starts. The backup is restored
# with every jobs.db kept. Both jobs run on for 10 s and end, and Slurm, which dates everything, is reconciled before and after.
# Right (Q13, J6, O4): each job's time is measured or shown as a gap, to within a few seconds of what sacct counts. CONTROL=1 restarts the roots with no restore.
# Wrong: both records begin at the restore and show no gap, so each bill passes for whole with a quarter of the job's time and energy.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c 'ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash "$0"' "$0"
# shellcheck disable=SC1090
for lib in lib slurmlib dbdlib restorelib; do . "$(dirname "$0")/../lib/$lib.sh"; done
up; accounted; reconcile
job() { submit -N1 --exclusive -w "$1" --wrap "until [ -e $D/over ]; do sleep 0.2; done"; }
resumed=$(job n01); sleep 5; scontrol suspend "$resumed"; sleep 4; reconcile && wl backup "$D/b" || exit 2
for n in 1 2 3; do stop root$n; done
sleep 1; scontrol resume "$resumed"; started=$(job n02); sleep 30
if [ "$CONTROL" ]; then for n in 1 2 3; do root $n; done; else restore_all TERM 2>/dev/null; fi
sleep 5; reconcile || exit 2
sleep 5; touch "$D/over"; sleep 15; reconcile || exit 2
sleep 5; sacct -a -X -o JobID,Start,End,Elapsed,Suspended,State; wrong=0
for id in "$resumed" "$started"; do
	try job show "$id"; ran=$(sacct -X -n -P -j "$id" -o ElapsedRaw)
	shown=$(wl job show "$id" --json | jq '[., .earlier[]? | .measured_s, .gap_s] | add | round')
	echo "job $id ran for $ran s, of which $shown s are measured or a gap"; ((shown >= ran - 6)) || wrong=1
done
try usage; exit $wrong
