#!/bin/bash
# Needs a real Slurm with its database: see dbdlib.sh. Two jobs run for 40 s before a backup, and end 8 s after it. Their records are right.
# Once squeue has forgotten them, the backup is restored with every jobs.db kept, and Slurm is reconciled twice.
# Right (bills.md): each bill keeps its energy, to within 2 s. Wrong: all time before the backup's bookmark becomes a gap.
# CONTROL=1 restores nothing.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c 'ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash "$0"' "$0"
# shellcheck disable=SC1090
for lib in lib slurmlib dbdlib restorelib; do . "$(dirname "$0")/../lib/$lib.sh"; done
up; accounted "MinJobAge=5"; reconcile
job() { submit -N1 --wrap "until [ -e $D/over ]; do sleep 0.2; done"; }
energy() { wl job show "$1" --json | jq '[.energy_j, .earlier[]?.energy_j] | add // 0 | round'; }
one=$(job); two=$(job); for _ in 1 2 3 4; do sleep 10; reconcile || unfit "no reconciliation"; done
wl backup "$D/b" || unfit "no backup"
sleep 8; touch "$D/over"; sleep 4; reconcile; sleep 5
had=("$(energy "$one")" "$(energy "$two")"); ((had[0] > 50000 && had[1] > 50000)) || unfit "the jobs were not measured"
forgotten() { [ -z "$(squeue -h -t all)" ]; }; within 90 forgotten || unfit "squeue still has the jobs"
[ "$CONTROL" ] || restore_all TERM
for _ in 1 2; do sleep 5; reconcile || unfit "no reconciliation"; done
sleep 6; try job show "$one"
has=("$(energy "$one")" "$(energy "$two")"); echo "before the restore: ${had[*]} J; in the end: ${has[*]} J"
((has[0] >= had[0] - 5000 && has[1] >= had[1] - 5000))
