#!/bin/bash
# Needs a real Slurm: see slurmlib.sh.
# A job's start notice is lost, and a list finds it 20 s later. It is then suspended for 10 s and resumed between two lists.
# Right: it is billed the time that Slurm counts, before and after that. CONTROL=1 lets the hook announce the job.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c 'ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash "$0"' "$0"
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/slurmlib.sh"
CAP=190kW; up; slurm; reconcile || exit 2; cp "$D/hook" "$D/hook.kept"; [ "$CONTROL" ] || echo '#!/bin/sh' >"$D/hook"
job=$(submit -N2 -A late --wrap 'sleep 300'); sleep 20; cat "$D/hook.kept" >"$D/hook"; reconcile || exit 2
sleep 3; scontrol suspend "$job"; sleep 10; scontrol resume "$job"; sleep 3; reconcile; sleep 3; reconcile
scancel "$job"; sleep 3; reconcile; sleep 2; try job show "$job"; as_slurm "$job"
