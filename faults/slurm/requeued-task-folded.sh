#!/bin/bash
# Needs a real Slurm: see slurmlib.sh. An array's task runs for 5 s and is requeued, and that notice is lost. squeue folds it into the line of the tasks that still wait,
# which the reconciliation 20 s later skips as never started. `squeue --array` has its date.
# Right: it is billed about 5 s, since slurm.md dates a requeue while the job is listed as waiting. f1db4f7 bills about 25 s, with no gap. CONTROL=1 submits an array of one task.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c 'ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash "$0"' "$0"
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/slurmlib.sh"
heard() { for _ in $(seq 100); do wl job list | grep -q "^$1 " && return; sleep 0.2; done; exit 2; }
CAP=190kW; up; slurm
job=$(submit -N4 -A sweep "--array=$([ "$CONTROL" ] && echo 1 || echo 1-5)" --wrap 'sleep 200'); heard "${job}_1"; sleep 4; reconcile || exit 2; sleep 1
scontrol update partition=batch state=down; echo '#!/bin/sh' >"$D/hook"; ran=$(squeue -h -t R -o %M); scontrol requeue "${job}_1"; sleep 20
squeue -o '%i %T %V'; squeue --array -o '%i %T %V'; reconcile; sleep 4; try usage --csv; echo "it ran for $ran"
wl usage --csv | awk -F, -v ran="${ran#0:}" '$1 == "sweep" && $3 < 4 * (ran + 5) { ok = 1 } END { exit !ok }'
