#!/bin/bash
# Needs slurmdbd: see dbdlib.sh. A job gives back a node and is requeued. Its second run has four nodes for 25 s, and then two and one for 4 s each. Every notice arrives.
# Right: that run pays for about 112 node-seconds, or 280 kJ. CONTROL=1 leaves out the resize of the first run.
# Wrong: sacct has no row for the run's first 25 s, so the next row's two nodes replace the four that the notice named: about 160 kJ, with no gap.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c 'ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash "$0"' "$0"
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/slurmlib.sh"; . "$(dirname "$0")/../lib/dbdlib.sh"
CAP=190kW; up; accounted; reconcile || exit 2
shrink() { (cd "$D" && scontrol update job="$job" NumNodes="$1" >/dev/null) || exit 2; }
started() { for _ in $(seq 100); do [ "$(squeue -h -o %T)" = RUNNING ] && return; sleep 0.2; done; exit 2; }
job=$(submit -N4 --wrap 'sleep 300'); started; sleep 6; [ "$CONTROL" ] || shrink 3
sleep 6; scontrol requeue "$job"; sleep 3; scontrol update job="$job" StartTime=now; started
sleep 25; shrink 2; sleep 4; shrink 1; sleep 4; scancel "$job"
sleep 6; reconcile || exit 2; sleep 16; reconcile || exit 2; sleep 4
sacct -X -D -j "$job" -o JobID,State,Submit,Start,End,NodeList; try job show "$job"
billed=$(wl job show "$job" --json | jq .energy_j); echo "its second run drew about 280000 J, and is billed $billed J"
((billed > 255000 && billed < 305000))
