#!/bin/bash
# Needs a real Slurm, with no accounting. The roots' clocks are set so that a month ends. The hook's notices are lost from then on, for 25 s.
# Just after midnight a job starts, runs for 20 s, and is requeued and held. The last reconciliation was 3 s before midnight.
# Right (bills.md): "A requeue can leave a gap, at most since the reconciliation before". The run is a gap, and not free.
# Wrong: the month's end cuts the run that stands for that time, and the second piece has no gap. The job has 3 s of gap in the old month, and nothing in the new.
# CONTROL=1 has the month end later.
# shellcheck source=/dev/null disable=SC2034
NODES='n[01-04]'; for lib in lib slurmlib; do . "$(dirname "$0")/../lib/$lib.sh"; done; . "$(dirname "$0")/../bills/monthlib.sh"
later=$((CONTROL ? 900 : 0)); month_ends_in $((25 + later)); midnight=$((MIDNIGHT - later)); slurm; reconcile || unfit "no reconciliation"
at() { ((EPOCHSECONDS <= $1)) || unfit "the set-up was too slow"; while ((EPOCHSECONDS < $1)); do sleep 0.05; done; }
runs() { [ "$(squeue -h -j "$1" -o %t)" = R ]; }
at $((midnight - 3)); reconcile || unfit "no reconciliation"; sed -i '2i exit 0' "$D/hook"; at $((midnight + 1))
job=$(submit -A requeued -w 'n[01-02]' --exclusive --wrap 'sleep 300') || unfit "no job"; within 10 runs "$job" || unfit "the job did not run"
sleep 20; scontrol requeuehold "$job" || unfit "no requeue"; sleep 3
for _ in 1 2; do reconcile || unfit "no reconciliation"; sleep 4; done
wl job list --since 2000-01-01 --until 2100-01-01 --json | jq -c '.runs[] | {id, started, ended, nodes, energy_j, measured_s, gap_s}' | tee "$D/runs"
jq -es 'map(.measured_s + .gap_s) | add >= 18' "$D/runs"
