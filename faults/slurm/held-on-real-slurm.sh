#!/bin/bash
# Needs a real Slurm: see slurmlib.sh. Two jobs are suspended by hand, and a reconciliation sees that. One is then resumed and runs 8 s to its end, and the other is cancelled.
# Right: the first has those seconds in `usage`, with their energy, and the second is billed nothing for the time that it was suspended.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c 'ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash "$0"' "$0"
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/slurmlib.sh"
CAP=190kW; up; slurm
resumed=$(submit -N2 -A resumed --wrap "until [ -e $D/go ]; do sleep 0.2; done; sleep 8") cancelled=$(submit -N2 -A cancelled --wrap 'sleep 100'); sleep 4
scontrol suspend "$resumed,$cancelled"; sleep 3; reconcile || exit 2
before=$(squeue -h -j "$cancelled" -o %M)
touch "$D/go"; scontrol resume "$resumed"; sleep 6; scancel "$cancelled"; sleep 7
squeue -t all -o '%i %T %Q %N'; reconcile; sleep 3; reconcile; try usage
wl usage --json | python3 -c 'import json, sys; rows = {r["name"]: r for r in json.load(sys.stdin)["rows"]}
r, ran = rows["resumed"], int(sys.argv[1][2:]) # Slurm counts whole seconds
sys.exit(rows["cancelled"]["runs"] != 1 or rows["cancelled"]["node_s"] / 2 > int(sys.argv[2][2:]) + 1.5 or abs(r["node_s"] / 2 - ran) > 1.5 or r["gap_node_s"] > 1 or abs(r["energy_j"] / r["node_s"] / 2500 - 1) > 0.05)' "$(squeue -h -t all -j "$resumed" -o %M)" "$before"
