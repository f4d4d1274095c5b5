#!/bin/bash
# Needs a real Slurm: see slurmlib.sh. While the roots are down, a job is requeued, starts on another node, and is suspended.
# Right (Q13): its second run is on the second node. Wrong: it is on the first, and pays for that. CONTROL=1 does not suspend it.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c "ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash '$0'"
# shellcheck source=/dev/null
for lib in lib slurmlib; do source "$(dirname "$0")/../lib/$lib.sh"; done
up; slurm
started() { until [ "$(squeue -h -j "$job" -o %t)" = R ]; do sleep 0.2; done; squeue -h -j "$job" -o %N; }
job=$(submit -N1 --wrap 'sleep 300'); first=$(started); sleep 5; reconcile || exit 2
for n in 1 2 3; do stop root$n; done; sleep 2
scontrol requeue "$job"; sleep 6; scontrol update jobid="$job" excnodelist="$first" starttime=now || exit 2; second=$(started); sleep 8
[ -n "${CONTROL:-}" ] || scontrol suspend "$job"
for n in 1 2 3; do root $n; done; sleep 4
for _ in 1 2; do reconcile || exit 2; sleep 4; done
wl job list --since 1h --json | jq -e --arg a "$first" --arg b "$second" '[.runs[] | {members, started, ended, energy_j, gap_s} | debug | .members] == ([$b, $a] | debug)'
