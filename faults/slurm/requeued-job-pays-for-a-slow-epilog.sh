#!/bin/bash
# Needs a real Slurm, with no accounting. A job of two nodes runs for 10 s, and is requeued while the roots are down for 3 s, so the notice of its end is lost.
# The epilog of one node takes 25 s, as a health check may. The next reconciliation comes after the epilog.
# Right: "A job pays only for time in which it is known to have run", and without slurmdbd a requeue leaves a gap (docs/reference/bills.md).
# Wrong: the list dates the end at the job's new submission, which Slurm sets only once the last epilog is over. So the job pays for those 25 s, with no gap.
# CONTROL=1 has a quick epilog.
# shellcheck source=/dev/null
NODES='n[01-04]'; for lib in lib slurmlib; do . "$(dirname "$0")/../lib/$lib.sh"; done
up; wl floor set "$NODES" 2.6kW >/dev/null || unfit "no floors"
printf '#!/bin/sh\nwhile [ "$SLURMD_NODENAME" = n02 ] && [ -e %s/slow ]; do sleep 0.2; done\n' "$D" >"$D/epilog"; chmod +x "$D/epilog"; [ "$CONTROL" ] || touch "$D/slow"
slurm "Epilog=$D/epilog"; reconcile || unfit "no reconciliation"
runs() { [ "$(squeue -h -j "$1" -o %t)" = R ]; }
job=$(submit -A requeued -w 'n[01-02]' --exclusive --wrap 'sleep 300') && within 20 runs "$job" || unfit "the job did not run"; began=$EPOCHREALTIME
sleep 8; reconcile || unfit "no reconciliation"; sleep 2
for n in 1 2 3; do stop root$n; done; scontrol requeue "$job" || unfit "no requeue"; ended=$EPOCHREALTIME; sleep 3; for n in 1 2 3; do root $n; done
sleep 22; rm -f "$D/slow"; sleep 3; squeue -t all -O JobID,State,SubmitTime
for _ in 1 2; do reconcile || unfit "no reconciliation"; sleep 5; done
right() { wl usage --json | jq -e --argjson s "$began" --argjson e "$ended" '.rows[] | select(.name == "requeued") | (5000 * ($e - $s) | round) as $owes
	| {$owes, energy_j, gap_node_s}, (.energy_j <= $owes + 5000 * 3 and .energy_j >= $owes - 2500 * (6 + .gap_node_s))' -c >"$D/verdict"; }
within 10 right; status=$?; cat "$D/verdict"; exit $status
