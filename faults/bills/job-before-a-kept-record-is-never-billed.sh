#!/bin/bash
# Needs a real Slurm and its database: see dbdlib.sh. The roots are restored, but nobody confirms, so Slurm's token does not work. A job runs for 10 s, and an operator then announces another by hand.
# The operator then restores again, as with a better backup, and confirms. Each jobs.db is kept, and no agent restarts.
# Right (O4; past.md): reconciliation bills the job from sacct, or else `usage` names its time as lost. CONTROL=1 confirms the first restore instead.
# Wrong: the job is in no record, and no note covers its end.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c "ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash '$0'"
# shellcheck source=/dev/null
for lib in lib slurmlib dbdlib restorelib; do source "$(dirname "$0")/../lib/$lib.sh"; done
up; accounted; reconcile && wl backup "$D/b" || exit 2
confirm() { :; }
restore_all TERM; sleep 5
job=$(submit -N4 --wait --wrap 'sleep 10'); ended=$(date -d "$(squeue -h -t all -j "$job" -o %e)" +%s); sleep 3
wl job start byhand n60 --no-wait && sleep 3 && wl job end byhand --no-wait || exit 2; sleep 8
[ -n "${CONTROL:-}" ] || restore_all TERM
wl confirm --yes --no-wait --timeout 20s >/dev/null || exit 2
for _ in 1 2 3; do sleep 8; reconcile || exit 2; done; sleep 4
sacct -X -o jobid,start,end,nnodes; try job show "$job"; try usage
wl usage --json | jq -e --argjson ended "$ended" 'def second: sub("\\.[0-9]+"; "") | fromdate;
	any(.rows[]; .node_s > 30) or any(.lost[]; (.from | second) <= $ended and $ended <= (.until | second))'
