#!/bin/bash
# Needs a real Slurm: see slurmlib.sh. It has no accounting. Two jobs share n01, with 7 GPUs and then 1. Between two reconciliations, the larger is suspended for 4 s.
# Right: "a job never pays for a guess" (docs/past.md). The neighbour owes an eighth of the node while both ran, and what cannot be placed is a gap for it too.
# Wrong: the roots cannot place the suspension, so the larger job's time since the last list is a gap, and in a gap it has no share.
# The neighbour, being the newer, pays for the whole node in all that time, and its record shows no gap. A requeue, a resize or an end with no date leaves such a gap too.
# CONTROL=1 suspends nothing.
NODES='n[01-04]'; . "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/slurmlib.sh"
up; for n in {0..7}; do ln -s /dev/null "$D/gpu$n"; done; echo "Name=gpu File=$D/gpu[0-7]" >"$D/gres.conf"
NODE_HAS='CPUs=8 Gres=gpu:8' slurm SelectType=select/cons_tres SelectTypeParameters=CR_CPU GresTypes=gpu SlurmdParameters=config_overrides
reconcile || unfit "no reconciliation"
{ large=$(submit -w n01 --gres=gpu:7 --wrap 'sleep 300') && sleep 3 && small=$(submit -w n01 --gres=gpu:1 --wrap 'sleep 300'); } || unfit "Slurm refused a job"
running() { [ "$(squeue -h -t R | wc -l)" = "$1" ]; }
{ within 20 running 2 && sleep 2 && reconcile; } || unfit "the jobs did not run together"
sleep 22; paused=0
if [ -z "$CONTROL" ]; then { scontrol suspend "$large" && sleep 4 && scontrol resume "$large"; } || unfit "the job was not suspended"; paused=4; fi
sleep 3; { reconcile && sleep 3 && scancel "$small" "$large" && sleep 5 && reconcile; } || unfit "the jobs did not end"
right() { wl job show "$small" --json | python3 -c 'import json, sys
r, paused = json.load(sys.stdin), int(sys.argv[1])
most = 2500 * ((r["measured_s"] + r["gap_s"] - paused) / 8 + paused + 3)
print("the neighbour owes at most", round(most), "J, and pays", r["energy_j"], "with a gap of", r["gap_s"])
sys.exit(r["running"] or (r["energy_j"] or 0) > most)' "$paused" >"$D/verdict"; }
sleep 3; within 10 right; status=$?; wl job list --since 1h; cat "$D/verdict"; exit $status
