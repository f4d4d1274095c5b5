#!/bin/bash
# A heterogeneous job, which squeue and sacct show as 50+0 and 50+1.
# Right: both names are known, and `job priority 50` covers both parts or says that it does not. 541ef50: unknown; only n01 is raised.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; hook() { env SLURM_SCRIPT_CONTEXT=$1_slurmctld SLURM_JOB_USER=kim SLURM_JOB_PARTITION=batch "${@:2}" "$WL" slurm hook; }
hook prolog SLURM_JOB_ID=50 SLURM_HET_JOB_ID=50 SLURM_HET_JOB_OFFSET=0 SLURM_JOB_NODELIST=n01
hook prolog SLURM_JOB_ID=51 SLURM_HET_JOB_ID=50 SLURM_HET_JOB_OFFSET=1 'SLURM_JOB_NODELIST=n[02-40]'
try why 50+1 | tee "$D/why"; try job priority 50 high | tee "$D/said"; try job list | tee "$D/list"
grep -qF '[exit 0]' "$D/why" && { (($(grep -cw high "$D/list") >= 2)) || grep -qE '50\+1|\b51\b' "$D/said"; }
