#!/bin/bash
# Needs a real Slurm, with no accounting. Two jobs share a node, with 2 and 6 CPUs. The small one is suspended by hand, and a reconciliation sees that.
# It is resumed, runs for 20 s and ends, all before the next reconciliation. Nothing fails.
# Right (past.md, "Shared nodes"): it pays a quarter of the node for those 20 s, or has a gap.
# Wrong: the run that the list adds has no share, so it pays for the whole node, with no gap. Its neighbour has a gap instead.
# CONTROL=1 has a reconciliation before its end.
# shellcheck source=/dev/null disable=SC2034
NODES='n[01-04]'; for lib in lib slurmlib; do . "$(dirname "$0")/../lib/$lib.sh"; done
up --min 2.6kW; NODE_HAS=CPUs=8 slurm SelectType=select/cons_tres SelectTypeParameters=CR_CPU SlurmdParameters=config_overrides
runs() { [ "$(squeue -h -j "$1" -o %t)" = R ]; }
listed() { sleep "$1"; reconcile >/dev/null || unfit "no reconciliation"; }
large=$(submit -w n01 -n 6 --wrap 'sleep 300') && small=$(submit -w n01 -n 2 --wrap "until [ -e $D/go ]; do sleep 0.2; done") || exit 2
within 10 runs "$small" || unfit "the job did not run"
listed 3; sleep 3; scontrol suspend "$small"; listed 4; scontrol resume "$small"; sleep 18
[ -z "${CONTROL:-}" ] || listed 0; sleep 2; touch "$D/go"; listed 5; listed 4; scancel "$large"; listed 3; sleep 5
wl job list --since 2000-01-01 --json | jq -c '.runs | reverse[] | {id, started, ended, energy_j, measured_s, gap_s, shared_s}' | tee "$D/runs"
jq -es --arg id "$small" 'map(select(.id == $id)) | (map(.energy_j) | add) <= 625 * (map(.measured_s) | add) + 4000' "$D/runs"
