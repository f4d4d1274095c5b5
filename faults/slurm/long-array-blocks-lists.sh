#!/bin/bash
# Needs a real Slurm: see slurmlib.sh.
# Promise: I2 (a reconciliation makes the list that of squeue).
# SLURM_BITSTR_LEN=0, which squeue's manual names for seeing whole lists of tasks, is in the environment of `slurm reconcile` (cron or a shell; the unit has none).
# A user cancels a pending array with a sparse list of tasks. Every reconciliation then fails with "ended[0].id: expected length <= 128" for MinJobAge, so no job is added or ended.
# Cause: operator/slurm/reconcile.go `run` passes that variable on, and parseListing sends a job that never started as ended, with the whole list of tasks in its id.
# CONTROL=1 leaves the variable out.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c 'ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash "$0"' "$0"
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/slurmlib.sh"
CAP=190kW; up; slurm; [ "$CONTROL" ] || export SLURM_BITSTR_LEN=0
scancel "$(submit -H -a "$(seq 100 999 | awk '$1 * $1 % 97 < 8' | paste -sd,)" --wrap true)"
reconcile
