#!/bin/bash
# Needs a real Slurm with accounting: see dbdlib.sh. While slurmdbd restarts, which takes 6 s, a job of four nodes starts, and gives back three. It ends 25 s later,
# between two reconciliations. The epilog's notice names the one node that it kept, and so does sacct's last row, which begins at the resize.
# Right: "sacct then corrects the bill to within 2 s for each start, end, requeue, resize and suspension. Time that cannot be placed is a gap" (docs/reference/bills.md).
# Wrong: Slurm has spoilt the first row, so no resize is dated, and the job pays for four nodes until its end, with no gap.
# CONTROL=1 leaves slurmdbd running. HOW=listed has a reconciliation come before the job's end.
# shellcheck source=/dev/null
NODES='n[01-04]'; for lib in lib slurmlib dbdlib; do . "$(dirname "$0")/../lib/$lib.sh"; done
up; accounted; accounts shrunk
round() { within 40 dbd_has_all || unfit "slurmdbd is behind"; reconcile || unfit "no reconciliation"; }
runs() { [ "$(squeue -h -j "$1" -o %t)" = R ]; }
round; [ "$CONTROL" ] || stop slurmdbd
job=$(submit -A shrunk -N4 --wrap 'sleep 300') && within 20 runs "$job" || unfit "the job did not run"; began=$EPOCHREALTIME; sleep 6
(cd "$D" && scontrol update "jobid=$job" nodelist=n01) || unfit "Slurm did not shrink the job"; shrunk=$EPOCHREALTIME
[ "$CONTROL" ] || bg slurmdbd slurmdbd -D
sleep 24; [ "$HOW" != listed ] || round; sleep 1; scancel "$job"; ended=$EPOCHREALTIME
sleep 3; round; for _ in 1 2; do sleep 16; round; done
sacct -a -X -D -o JobID,State,Submit,Start,End,NodeList,ElapsedRaw,Suspended
right() { wl usage --json | jq -ce --argjson s "$began" --argjson r "$shrunk" --argjson e "$ended" '.rows[] | select(.name == "shrunk") | (2500 * (3 * ($r - $s) + $e - $s) | round) as $owes
	| {$owes, energy_j, gap_node_s}, (.energy_j <= $owes + 2500 * 16 and .energy_j >= $owes - 2500 * (16 + .gap_node_s))' >"$D/verdict"; }
within 10 right; status=$?; cat "$D/verdict"; exit $status
