#!/bin/bash
# Needs a real Slurm with slurmdbd: see dbdlib.sh. A job runs for 4 s, is suspended by hand, and is requeued 10 s later, with no reconciliation in between.
# Right: it is billed about 4 s. But Slurm runs no hook at a suspension, and clears the job's times when it is requeued, so it is billed 14 s.
# With no accounting nothing dates the suspension, so the rest must be a gap, with no energy.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c 'ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash "$0"' "$0"
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/slurmlib.sh"; . "$(dirname "$0")/../lib/dbdlib.sh"
CAP=190kW; up; accounted; accounts requeued
job=$(submit -N1 -A requeued --wrap 'sleep 100'); sleep 4; scontrol suspend "$job"; sleep 10
[ -z "$CONTROL" ] || reconcile
scontrol requeue "$job"; sleep 2; scontrol show job "$job"; reconcile || exit 2; try usage
wl usage --csv | awk -F, -v undated="$NO_DATABASE" '$1 == "requeued" && (undated ? $3 > 2 && $3 - $7 < 8 && $4 < 8 * 3100 : $3 < 8) { ok = 1 } END { exit !ok }'
