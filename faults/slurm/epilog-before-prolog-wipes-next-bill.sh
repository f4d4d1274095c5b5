#!/bin/bash
# The site's prolog takes 2 s before it calls the hook. A high job is requeued in that time, so its end is announced before its start. A normal job then has the node for 10 s.
# Right (slurm.md: with slurmdbd, bills are corrected "to within 2 s for each start, end, requeue"): the second job pays for its run, and the first for nothing.
# Wrong: the first has the node on record until the next list, and the second gets no energy. CONTROL=1 requeues it only after its prolog.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c "ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash '$0'"
# shellcheck source=/dev/null
for lib in lib slurmlib dbdlib; do source "$(dirname "$0")/../lib/$lib.sh"; done
up; accounted; accounts a b
echo 'urgent: high' >"$D/c/partitions.yaml"
sed -i "2i [ \$SLURM_SCRIPT_CONTEXT = epilog_slurmctld ] || sleep 2" "$D/hook"
reconcile || exit 2
first=$(submit -A a -p urgent -w n01 --exclusive --wrap 'sleep 100')
until squeue -h -j "$first" -o %N | grep -q n01; do sleep 0.05; done
[ -z "${CONTROL:-}" ] || sleep 3
scontrol requeue "$first" || exit 2
sleep 3; second=$(submit -A b -w n01 --exclusive --wrap 'sleep 10')
until grep -q "epilog_slurmctld $second " "$D/hook.log"; do sleep 0.5; done
for _ in 1 2; do sleep 4; reconcile; done; sleep 4
wl job list --since 1h --csv
as_sacct b 2500 && wl usage --json | jq -e '[.rows[] | select(.name == "a") | .node_s] | add // 0 | . < 5'
