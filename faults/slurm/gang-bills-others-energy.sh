#!/bin/bash
# Needs a real Slurm: see slurmlib.sh. Two jobs take turns of 5 s on a node, which draws 1.3kW for one and 2.4kW for the other.
# The frugal one runs at one reconciliation, and has had another turn by the next. CONTROL=1 reconciles before that turn.
# Right: what is measured of it has its own draw. 8c6eea0: its turns are billed as one stretch, which has the other's turn, with no gap.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c 'ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash "$0"' "$0"
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/slurmlib.sh"
CAP=190kW; up; slurm SelectType=select/linear PreemptMode=GANG SchedulerTimeSlice=5; scontrol update PartitionName=batch OverSubscribe=FORCE:2
job() { submit -w n01 -A "$1" --wrap "while sleep 0.1; do $WL device hold n01 $2; done"; }
await() { for _ in $(seq 200); do [ "$(squeue -h -j "$frugal" -o %T)" = "$1" ] && return; sleep 0.1; done; exit 2; }
greedy=$(job greedy 2.4kW); sleep 2; frugal=$(job frugal 1.3kW)
await SUSPENDED; reconcile || exit 2; await RUNNING; sleep 2.5; reconcile; await SUSPENDED
[ "$CONTROL" ] || { await RUNNING; await SUSPENDED; }
sleep 2; reconcile; scancel "$frugal" "$greedy"; sleep 3; reconcile; sleep 4; try job show "$frugal"
wl usage --json | python3 -c 'import json, sys
row = next(r for r in json.load(sys.stdin)["rows"] if r["name"] == "frugal"); print(row)
sys.exit(row["node_s"] < 3 or (row["energy_j"] or 0) > 1300 * (row["node_s"] - row["gap_node_s"]) + 2000)'
