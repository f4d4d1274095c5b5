#!/bin/bash
# Needs a real Slurm: see slurmlib.sh. It has no database, and this lasts 3 minutes. A job fails after 5 s on four nodes, and both notices arrive.
# 150 s later its user has it run again, with `scontrol requeue`, and it waits in the queue.
# Right: its account still has one run of 20 node-seconds. Wrong: it gets a second run, from the last list to the requeue. CONTROL=1 does not requeue it.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c 'ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash "$0"' "$0"
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/slurmlib.sh"
CAP=190kW; up; slurm; reconcile || exit 2
job=$(submit -N4 -A rerun --wrap 'sleep 5; exit 1'); sleep 10
for _ in 1 2 3 4 5; do sleep 25; reconcile || exit 2; done; try usage
sleep 22; [ "$CONTROL" ] || scontrol requeue "$job" || exit 2 # it then waits for two minutes
sleep 3; reconcile || exit 2; sleep 4; squeue; try usage; try job show "$job"
wl usage --json | jq -e 'any(.rows[]; .name == "rerun" and .node_s > 16 and .node_s < 40)'
