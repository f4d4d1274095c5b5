#!/bin/bash
# Needs a real Slurm: see slurmlib.sh. It has no database, and its partition is the whole cluster, of which one idle node is switched off. A job is requeued after 5 s.
# While the roots are down, it runs again for 20 s, with a suspension in the middle, and ends.
# Right (slurm.md: "each reconciliation dates those that the hook missed"): it has about 25 s, measured or as a gap. CONTROL=1 leaves the node on.
# Wrong: the second run is in no record, and no gap.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c "ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash '$0'"
# shellcheck source=/dev/null
for lib in lib slurmlib; do source "$(dirname "$0")/../lib/$lib.sh"; done
NODES='n[01-04]' roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-03]'; agent n04 4; sleep 3; slurm
[ -n "${CONTROL:-}" ] || { stop agent4; sleep 4; wl node off n04; } || exit 2
started() { until [ "$(squeue -h -j "$job" -o %t)" = R ]; do sleep 0.2; done; }
job=$(submit -N3 -x n04 --wrap 'sleep 300'); started; sleep 5; reconcile || exit 2
scontrol requeue "$job"; sleep 4; reconcile || exit 2
for n in 1 2 3; do stop root$n; done; sleep 2
scontrol update jobid="$job" starttime=now || exit 2; started; sleep 10
[ -n "${CONTROL:-}" ] || { scontrol suspend "$job"; sleep 4; scontrol resume "$job"; }
sleep 10; scancel "$job"; sleep 5
for n in 1 2 3; do root $n; done; sleep 3
for _ in 1 2; do reconcile || exit 2; sleep 5; done
squeue -t all -o '%i %V %S %e %T %M'; try job list --since 1h
wl usage --json | jq -e '.rows[0].node_s | debug | . > 3 * 21'
