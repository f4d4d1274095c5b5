#!/bin/bash
# Needs a real Slurm: see slurmlib.sh. A follower is down while a job runs for 20 s, is suspended for 6 s, and is cancelled. The next reconciliation comes 40 s later,
# as when one is missed, and the follower then returns. Right: the job keeps the energy that the two other roots measured, about 50 kJ or more.
# ed9150f: only the follower, which replays the log, shortens the run. Its record has no tallies and wins, so the energy is unknown for good.
# CONTROL=1 leaves the follower running. AFTER is the wait for the reconciliation.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c 'ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash "$0"' "$0"
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/slurmlib.sh"
CAP=190kW up; slurm; away=$(($(leader) % 3 + 1))
[ "$CONTROL" ] || stop "root$away"
job=$(submit -N1 -A ana --wrap 'sleep 1000'); sleep 18; reconcile || exit 2; sleep 2
scontrol suspend "$job"; sleep 6; scancel "$job"; sleep "${AFTER:-40}"; reconcile; try job show "$job"
[ "$CONTROL" ] || root "$away"
sleep 10; try job show "$job"; try usage --csv
wl usage --json | python3 -c 'import json, sys; sys.exit((json.load(sys.stdin)["rows"][0]["energy_j"] or 0) < 45000)'
