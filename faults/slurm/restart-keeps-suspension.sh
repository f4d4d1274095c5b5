#!/bin/bash
# Needs a real Slurm: see slurmlib.sh. A job runs for 8 s, is suspended for 12 s, and is cancelled. The roots are restarted in order, one at a time, before the next
# reconciliation. HOW=late restarts none, and that reconciliation comes 40 s after the end, as when one is missed.
# Right (slurm.md): "the next one shortens its record". ed9150f: the suspension stays on the bill, as time and as energy. CONTROL=1 does neither.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c 'ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash "$0"' "$0"
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/slurmlib.sh"
CAP=190kW up; slurm
job=$(submit -N1 -A ana --wrap 'sleep 1000'); sleep 3; reconcile || exit 2; sleep 5
scontrol suspend "$job"; sleep 12; scancel "$job"; sleep 11
if [ "$CONTROL" ]; then sleep 6; elif [ "$HOW" = late ]; then sleep 29; else for n in 1 2 3; do stop root$n; root $n; sleep 2; done; fi
reconcile; sleep 5; try job show "$job"
as_slurm "$job"
