#!/bin/bash
# Needs a real Slurm with accounting: see dbdlib.sh. No fault. A job has 4 CPUs on each of four nodes, and on n01 a neighbour has 4 as well.
# After about 55 s the wide job gives back three nodes, and keeps n01. Reconciliations come every 16 to 30 s.
# Right: jobs "divide its energy by their GPUs or CPUs" (docs/slurm.md, Shared nodes), so each pays half of n01 throughout.
# Wrong: the connector spreads what the job has after the resize over the nodes of sacct's row from before it. Its dates then give it a quarter of its
# share since the last reconciliation but one, and the neighbour pays four fifths of the node, with no gap.
# CONTROL=1 leaves the job's size as it is.
# shellcheck source=/dev/null
NODES='n[01-04]'; for lib in lib slurmlib dbdlib; do . "$(dirname "$0")/../lib/$lib.sh"; done
up; NODE_HAS=CPUs=8 accounted SelectType=select/cons_tres SelectTypeParameters=CR_CPU SlurmdParameters=config_overrides
accounts wide neighbour; reconcile || unfit "no reconciliation"
neighbour=$(submit -A neighbour -w n01 -c4 --wrap 'sleep 300') && wide=$(submit -A wide -N4 -c4 --wrap 'sleep 300') || unfit "Slurm refused a job"
running() { [ "$(squeue -h -t R | wc -l)" = "$1" ]; }
within 20 running 2 || unfit "the jobs did not run together"
round() { within 20 dbd_has_all || unfit "slurmdbd is behind"; reconcile || unfit "no reconciliation"; }
round; sleep 16; round; sleep 30; round; sleep 10
[ "$CONTROL" ] || (cd "$D" && scontrol update "jobid=$wide" nodelist=n01) || unfit "Slurm did not shrink the job"
sleep 6; round; scancel "$neighbour"; sleep 1; scancel "$wide"; for _ in 1 2; do sleep 16; round; done
sacct -a -X -D -o JobID,State,Submit,Start,End,NodeList,AllocCPUS
right() { wl job list --since 1h --json | python3 -c 'import json, sys
from datetime import datetime
runs = {r["account"]: (r, *(datetime.fromisoformat(r[edge]).timestamp() for edge in ("started", "ended"))) for r in json.load(sys.stdin)["runs"] if not r["running"]}
(r, start, end), (_, wide_start, wide_end) = runs["neighbour"], runs["wide"]
want = 2500 * (end - start - (min(end, wide_end) - max(start, wide_start)) / 2)
print("the neighbour owes", round(want), "J, and pays", r["energy_j"], "with a gap of", r["gap_s"])
sys.exit(not want * 0.95 - 2500 * r["gap_s"] <= (r["energy_j"] or 0) <= want * 1.05)' >"$D/verdict"; }
sleep 3; within 10 right; status=$?; cat "$D/verdict"; exit $status
