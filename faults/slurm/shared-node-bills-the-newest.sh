#!/bin/bash
# Needs a real Slurm: see slurmlib.sh. Three jobs with 4, 3 and 1 GPUs run on one node, and two with 1 and 3 CPUs on another. The last of each ends before any list.
# Right: each pays its share of the time that it ran, with no gap. Wrong: the newest job pays for the whole node, and the others have gaps.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c "ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash '$0'"
# shellcheck source=/dev/null
for lib in lib slurmlib; do source "$(dirname "$0")/../lib/$lib.sh"; done
up; for n in {0..7}; do ln -s /dev/null "$D/gpu$n"; done; echo "Name=gpu File=$D/gpu[0-7]" >"$D/gres.conf"
NODE_HAS='CPUs=8 Gres=gpu:8' slurm SelectType=select/cons_tres SelectTypeParameters=CR_CPU GresTypes=gpu SlurmdParameters=config_overrides
start() { submit -A "$1" -w "$2" "${@:4}" --wrap "sleep $3" >/dev/null || unfit "Slurm refused a job"; }
start four n01 14 --gres=gpu:4; start three n01 14 --gpus=3; start one n01 6 --gres=gpu:1; start small n02 14 -c1; start large n02 6 -c3
running() { [ "$(squeue -h -t R | wc -l)" = "$1" ]; }
for jobs in 5 3; do within 20 running $jobs || unfit "the jobs did not run together"; done
reconcile || unfit "no reconciliation"; within 20 running 0 || unfit "the jobs go on"; reconcile || unfit "no reconciliation"
right() { wl job list --since 1h --json | python3 -c 'import json, sys
from datetime import datetime
held = {"four": 4, "three": 3, "one": 1, "small": 1, "large": 3}
runs = [dict(r, span=[datetime.fromisoformat(r[edge]).timestamp() for edge in ("started", "ended")]) for r in json.load(sys.stdin)["runs"] if not r["running"]]
wrong = len(runs) != 5
for r in runs:
    peers = [p for p in runs if p["members"] == r["members"]]
    edges = sorted({t for p in peers for t in p["span"] if r["span"][0] <= t <= r["span"][1]})
    want = sum(2500 * (b - a) * held[r["account"]] / sum(held[p["account"]] for p in peers if p["span"][0] <= a < p["span"][1]) for a, b in zip(edges, edges[1:]))
    print(r["account"], "should pay", round(want), "J, and pays", r["energy_j"], "with a gap of", r["gap_s"])
    wrong |= abs((r["energy_j"] or 0) / want - 1) > 0.03 or r["gap_s"] > 0
sys.exit(wrong)'; }
within 10 right
