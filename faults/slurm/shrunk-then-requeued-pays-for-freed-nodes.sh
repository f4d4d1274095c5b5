#!/bin/bash
# Needs a real Slurm and its database: see dbdlib.sh. A job runs on four nodes for 4 s, shrinks to one, and is requeued 20 s later, all between two reconciliations.
# It then runs again on four nodes for 5 s. Nothing fails.
# Right (slurm.md: bills are right to 2 s for each requeue and resize): about 56 node-seconds are charged, and any more are a gap. CONTROL=1 reconciles before the requeue.
# Wrong: it pays for all four nodes until the requeue, with no gap.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c "ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash '$0'"
# shellcheck source=/dev/null
for lib in lib slurmlib dbdlib; do source "$(dirname "$0")/../lib/$lib.sh"; done
up; accounted; reconcile || exit 2; cd "$D" || exit 2
started() { until [ "$(squeue -h -j "$job" -o %t)" = R ]; do sleep 0.2; done; }
job=$(submit -N4 --wrap 'sleep 300'); started; sleep 4; scontrol update jobid="$job" numnodes=1 >/dev/null; sleep 19
[ -z "${CONTROL:-}" ] || reconcile
sleep 1; scontrol requeue "$job"; sleep 4; scontrol update jobid="$job" starttime=now; started; sleep 5; scancel "$job"
for _ in 1 2; do sleep 6; reconcile || exit 2; done; sleep 3
sacct -XD -o jobid,submit,start,end,nodelist,state; try job list --since 1h
wl usage --json | jq -e '.rows[0] | debug | .node_s - .gap_node_s < 75'
