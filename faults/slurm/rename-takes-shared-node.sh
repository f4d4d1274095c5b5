#!/bin/bash
# Needs a real Slurm: see slurmlib.sh. No fault. Ana's job and Bob's newer one, of one priority, share n01, so the node counts for Bob's. Ana renames hers
# (`scontrol update name=`). The reconciliation that follows starts her job anew, which makes it the node's newest: from then on it is served as hers.
# Right: the node still counts for Bob's job, and each job has one run. They have a CPU each, so Bob pays half for his time, with no gap. CONTROL=1 leaves the rename out.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c 'ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash "$0"' "$0"
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/slurmlib.sh"
CAP=190kW; up; slurm SelectType=select/cons_tres SelectTypeParameters=CR_CPU
ana=$(submit -w n01 -A ana --wrap 'sleep 100'); sleep 2; bob=$(submit -w n01 -A bob --wrap 'sleep 100'); sleep 3
counted() { wl node list n01 --json | python3 -c 'import json, sys; print(json.load(sys.stdin)[0].get("job"))'; }
reconcile; [ "$(counted)" = "$bob" ] || exit 2
[ "$CONTROL" ] || scontrol update job "$ana" name=step-2
reconcile; now=$(counted); echo "Ana's job is $ana, Bob's is $bob; n01 counts for $now"; sleep 12; scancel "$ana" "$bob"; sleep 4; try usage --csv
[ "$now" = "$bob" ] && wl usage --json | jq -e 'all(.rows[]; .runs == 1) and (.rows[] | select(.name == "bob") | .energy_j / .node_s / 1250 - 1 | fabs < 0.05)'
