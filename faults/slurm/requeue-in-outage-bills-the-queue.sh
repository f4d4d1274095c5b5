#!/bin/bash
# Needs a real Slurm: see slurmlib.sh. It has no database. While the roots are down, a job is requeued after 6 s, waits 25 s, and starts again.
# The roots return, and the job ends before the next reconciliation. squeue then gives the requeue's date, and the second run's start and end.
# Right (slurm.md: "A job pays only for time in which it is known to have run"): it pays for its two runs, about 16 s, and at most 4 s more. CONTROL=1 reconciles before the end.
# Wrong: it is one run, and pays for its 25 s in the queue too, with no gap.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c "ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash '$0'"
# shellcheck source=/dev/null
for lib in lib slurmlib; do source "$(dirname "$0")/../lib/$lib.sh"; done
up; slurm
# shellcheck disable=SC2016 # the job's shell reads it. Its first run lasts until the requeue, however slow the host
began=$EPOCHSECONDS; job=$(submit -N4 --wrap 'if [ "$SLURM_RESTART_COUNT" ]; then sleep 10; else sleep 300; fi'); sleep 3; reconcile || exit 2
for n in 1 2 3; do stop root$n; done; sleep 2
scontrol requeue "$job" || exit 2; ran=$((EPOCHSECONDS - began + 10)); sleep 25; scontrol update jobid="$job" starttime=now
until [ "$(squeue -h -j "$job" -o %t)" = R ]; do sleep 0.2; done; sleep 2
for n in 1 2 3; do root $n; done; sleep 3; [ -z "${CONTROL:-}" ] || reconcile
sleep 8; for _ in 1 2; do reconcile || exit 2; sleep 5; done
squeue -t all -o '%i %V %S %e %T'; try job show "$job"
wl job list --since 1h --json | jq -e --argjson ran "$ran" '[.runs[].measured_s] | add | . > 8 and . < $ran + 4'
