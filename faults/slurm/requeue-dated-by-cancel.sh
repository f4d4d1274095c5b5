#!/bin/bash
# Needs a real Slurm: see slurmlib.sh. A job runs for 5 s and is requeued, and that notice is lost. It waits for 18 s, and its user cancels it; Slurm runs no hook for that.
# The next list has it as cancelled with no nodes and no time used, and its run is ended at the cancellation.
# Right: it is billed about 5 s, or the rest is a gap. f1db4f7 bills about 23 s as measured. CONTROL=1 leaves it waiting.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c 'ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash "$0"' "$0"
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/slurmlib.sh"
heard() { for _ in $(seq 100); do wl job list | grep -q "^$1 " && return; sleep 0.2; done; exit 2; }
CAP=190kW; up; slurm
job=$(submit -N4 -A dropped --wrap 'sleep 200'); heard "$job"; sleep 4; reconcile || exit 2; sleep 1
echo '#!/bin/sh' >"$D/hook"; ran=$(squeue -h -t R -o %M); scontrol requeue "$job"; sleep 18; [ "$CONTROL" ] || scancel "$job"; sleep 2
squeue -t all -o '%i %T %S %e %V %M %N'; reconcile; sleep 4; try usage --csv; echo "it ran for $ran"
wl usage --csv | awk -F, -v ran="${ran#0:}" '$1 == "dropped" && $3 - $7 < 4 * (ran + 5) { ok = 1 } END { exit !ok }'
