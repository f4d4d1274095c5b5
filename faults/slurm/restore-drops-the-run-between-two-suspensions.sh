#!/bin/bash
# Needs a real Slurm, with no accounting. After a backup, a job is suspended and resumed twice, and a reconciliation follows each step. All its runs are measured and recorded.
# The roots are then stopped cleanly and restored, each with its jobs.db, and Slurm is reconciled again.
# Right (bills.md, "After a restore"): the kept records stand, or what is taken from them is a gap.
# Wrong: the run between the two suspensions loses its time and its energy, with no gap and no warning.
# CONTROL=1 only restarts the roots.
# shellcheck source=/dev/null disable=SC2034
NODES='n[01-04]'; for lib in lib slurmlib restorelib; do . "$(dirname "$0")/../lib/$lib.sh"; done
up --min 2.6kW; slurm
runs() { [ "$(squeue -h -j "$1" -o %t)" = R ]; }
listed() { sleep "$1"; reconcile >/dev/null || unfit "no reconciliation"; }
records() { wl job list --since 2000-01-01 --json | jq -c '.runs | reverse[] | {started, ended, energy_j, measured_s, gap_s}' | tee "$D/runs"; }
job=$(submit -w n01 --exclusive --wrap 'sleep 300') || unfit "no job"; within 10 runs "$job" || unfit "the job did not run"
listed 4; wl backup "$D/b" >/dev/null || unfit "no backup"; sleep 2
scontrol suspend "$job"; listed 4; scontrol resume "$job"; listed 4; sleep 16; scontrol suspend "$job"; listed 4; scontrol resume "$job"; listed 4; sleep 11
echo "before:"; records
if [ -n "${CONTROL:-}" ]; then for n in 1 2 3; do stop root$n; done; for n in 1 2 3; do root $n; done; else restore_all TERM; fi
listed 5; listed 4; used=$(squeue -h -j "$job" -o %M); scancel "$job"; listed 4; sleep 6
echo "Slurm counts $used; afterwards:"; records
jq -es "map(.measured_s + .gap_s) | add >= $((${used%:*} * 60 + 10#${used#*:} - 5))" "$D/runs"
