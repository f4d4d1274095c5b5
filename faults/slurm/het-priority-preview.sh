#!/bin/bash
# A heterogeneous Slurm job runs as 50+0 and 50+1 under a tight cap. `job priority 50 high` covers both parts, as slurm.md says, and an operator previews it first.
# Right: the preview lists who would gain and lose. Before its fix: "no job would lose or gain power"; the change then moves watts from job 7. CONTROL=1 makes 50 a plain job.
. "$(dirname "$0")/../lib/lib.sh"
CAP=120kW; up; prolog() { env SLURM_SCRIPT_CONTEXT=prolog_slurmctld SLURM_JOB_PARTITION=batch "$@" "$WL" slurm hook; }
prolog SLURM_JOB_ID=7 'SLURM_JOB_NODELIST=n[21-64]'
if [ "$CONTROL" ]; then prolog SLURM_JOB_ID=50 'SLURM_JOB_NODELIST=n[01-20]'; else
  prolog SLURM_JOB_ID=50 SLURM_HET_JOB_ID=50 SLURM_HET_JOB_OFFSET=0 SLURM_JOB_NODELIST=n01
  prolog SLURM_JOB_ID=51 SLURM_HET_JOB_ID=50 SLURM_HET_JOB_OFFSET=1 'SLURM_JOB_NODELIST=n[02-20]'
fi
sleep 4; try job list; try job priority 50 high --dry-run | tee "$D/preview"; try job priority 50 high; sleep 3; try job list
grep -q '^7 .*-[0-9.]*kW' "$D/preview"
