#!/bin/bash
# Needs a real Slurm with slurmdbd: see dbdlib.sh. A job runs for 4 s, and is suspended by hand at a reconciliation. It then runs for 10 s more and is requeued, before the next.
# Right: its bill has about 14 s, if only as a gap. But Slurm runs no hook at a resume, and clears the job's times when it is requeued, so it has 4 s.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c 'ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash "$0"' "$0"
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/slurmlib.sh"; . "$(dirname "$0")/../lib/dbdlib.sh"
CAP=190kW; up; accounted; accounts requeued
job=$(submit -N1 -A requeued --wrap 'sleep 100'); sleep 4; scontrol suspend "$job" && reconcile || exit 2
scontrol resume "$job"; sleep 10; ran=$(squeue -h -j "$job" -o %M)
[ -z "$CONTROL" ] || reconcile
scontrol requeue "$job"; sleep 2; reconcile || exit 2; try usage; echo "it ran for $ran"
wl usage --csv | awk -F, -v ran="${ran#0:}" '$1 == "requeued" && $3 > ran - 4 { ok = 1 } END { exit !ok }'
