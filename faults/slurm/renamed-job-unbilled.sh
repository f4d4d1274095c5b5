#!/bin/bash
# Needs a real Slurm: see slurmlib.sh. A job shows its progress in its name (`scontrol update name=`), and each reconciliation finds a new one. Here they come every 0.4 s, not every 30 s.
# Each rename opens a new tally on every node, and a record takes 64 for each. So after 63 renames, or half an hour, nothing more of the job is ever billed.
# Right: no gap, since no agent stopped and no node was shared. 541ef50: the last 20 s, in which nothing happens, are a gap. CONTROL=1 renames it 50 times.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c 'ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash "$0"' "$0"
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/slurmlib.sh"
CAP=190kW; up; slurm
id=$(submit -N2 -A fluids --wrap 'sleep 100'); sleep 3
for step in $(seq $((CONTROL ? 50 : 66))); do scontrol update jobid="$id" name="step-$step"; reconcile >/dev/null; sleep 0.35; done
sleep 20; scancel "$id"; sleep 7; try job show "$id"; try usage --csv
wl usage --csv | awk -F, '$1 == "fluids" && $4 > 0.99 * 2500 * $3 { ok = 1 } END { exit !ok }'
