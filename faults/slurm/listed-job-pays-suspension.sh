#!/bin/bash
# Needs a real Slurm: see slurmlib.sh.
# A job is first found by a list, as when the hook is set up. It is suspended 4 s later, and the next list comes 20 s after that.
# Right: its run ends at the suspension. CONTROL=1 lets the hook announce the job.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c 'ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash "$0"' "$0"
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/slurmlib.sh"
CAP=190kW; up; slurm; cp "$D/hook" "$D/hook.kept"; [ "$CONTROL" ] || echo '#!/bin/sh' >"$D/hook"
job=$(submit -N2 -A old --wrap 'sleep 300'); sleep 25; cat "$D/hook.kept" >"$D/hook"; reconcile || exit 2
sleep 4; scontrol suspend "$job"; at=$(date +%s); sleep 20; reconcile; sleep 2; echo "suspended at $(date -d "@$at" +%T)"; try job show "$job"
ended=$(date -d "$(wl job show "$job" --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["ended"])')" +%s); scancel "$job"; sleep 3
echo "its run ends $((ended - at)) s after the suspension"; ((ended - at <= 3))
