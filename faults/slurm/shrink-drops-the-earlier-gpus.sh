#!/bin/bash
# Needs a real Slurm with accounting, which does not count GPUs, as by default. No fault. A job has asked for --gpus=4 on four nodes, and on n01 a neighbour has one GPU too.
# After about 45 s the wide job gives back three nodes, and keeps n01.
# Right: GPUs count "if they were asked for with --gres, --gpus or --gpus-per-node", while squeue lists the job (docs/slurm.md). So each pays half of n01 until the resize.
# Wrong: sacct's row from before the resize gets no GPUs, and the neighbour pays for the whole node since the last reconciliation but one, with no gap.
# CONTROL=1 asks with --gres.
# shellcheck source=/dev/null
NODES='n[01-04]'; for lib in lib slurmlib dbdlib; do . "$(dirname "$0")/../lib/$lib.sh"; done
up; for n in 0 1; do ln -s /dev/null "$D/gpu$n"; done; echo "Name=gpu File=$D/gpu[0-1]" >"$D/gres.conf"
[ "$CONTROL" ] && ask=--gres=gpu:1 || ask=--gpus=4
NODE_HAS='CPUs=8 Gres=gpu:2' accounted GresTypes=gpu SelectType=select/cons_tres SelectTypeParameters=CR_CPU SlurmdParameters=config_overrides
accounts wide neighbour; reconcile || unfit "no reconciliation"
neighbour=$(submit -A neighbour -w n01 --gres=gpu:1 --wrap 'sleep 300') && wide=$(submit -A wide -N4 "$ask" --wrap 'sleep 300') || unfit "Slurm refused a job"
running() { [ "$(squeue -h -t R | wc -l)" = "$1" ]; }
within 20 running 2 || unfit "the jobs did not run together"
round() { within 20 dbd_has_all || unfit "slurmdbd is behind"; reconcile || unfit "no reconciliation"; }
round; sleep 16; round; sleep 16; round; sleep 10
scancel "$neighbour"; sleep 1; (cd "$D" && scontrol update "jobid=$wide" nodelist=n01) || unfit "Slurm did not shrink the job"
sleep 6; round; sleep 1; scancel "$wide"; for _ in 1 2; do sleep 16; round; done
sacct -a -X -D -o JobID,State,Submit,Start,End,NodeList,AllocCPUS
right() { wl job list --since 1h --json | python3 -c 'import json, sys
from datetime import datetime
runs = {r["account"]: (r, *(datetime.fromisoformat(r[edge]).timestamp() for edge in ("started", "ended"))) for r in json.load(sys.stdin)["runs"] if not r["running"]}
(r, start, end), (_, wide_start, wide_end) = runs["neighbour"], runs["wide"]
want = 2500 * (end - start - (min(end, wide_end) - max(start, wide_start)) / 2)
print("the neighbour owes", round(want), "J, and pays", r["energy_j"], "with a gap of", r["gap_s"])
sys.exit(not want * 0.95 - 2500 * r["gap_s"] <= (r["energy_j"] or 0) <= want * 1.05)' >"$D/verdict"; }
sleep 3; within 10 right; status=$?; cat "$D/verdict"; exit $status
