#!/bin/bash
# A job gives back 30 of its 32 nodes half-way (scontrol update), which only a reconciliation sees.
# Right: in each run that `job show` gives, mean draw times length is the energy, within 10%. 541ef50: "nodes 32: n[01-02]", and a mean of 75kW for a true 40kW.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/queuelib.sh"
CAP=150kW; up
hook prolog 41 'n[01-32]' ana fluids batch; sleep 8; queue '41 n[01-02] ana fluids batch'; wl slurm reconcile; sleep 8
hook epilog 41 'n[01-02]' ana fluids batch; sleep 7; try job show 41
wl job show 41 --json | python3 -c '
import json, sys; from datetime import datetime as d
j = json.load(sys.stdin); t = lambda s: d.fromisoformat(s.replace("Z", "+00:00")).timestamp()
off = [r["mean_draw_w"] * (t(r["ended"]) - t(r["started"])) / r["energy_j"] for r in [j] + j.get("earlier", [])]
print("mean draw over the true one:", off); sys.exit(any(abs(x - 1) > 0.1 for x in off))'
