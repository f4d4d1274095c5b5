#!/bin/bash
# Needs a real Slurm and its database: see dbdlib.sh. One controller serves two halls. A job runs in west for 5 s. While west's roots are down, it is requeued, runs in east
# for 4 s, is requeued again, waits 25 s, and starts in west. The roots return, and it ends before the next list.
# Right (slurm.md: "A job pays only for time in which it is known to have run"): west bills what sacct has for its nodes. CONTROL=1 has the middle run in west too.
# Wrong: west also bills the 25 s in the queue, with no gap.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c "ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash '$0'"
# shellcheck source=/dev/null
for lib in sitelib slurmlib dbdlib; do source "$(dirname "$0")/../lib/$lib.sh"; done
hall() { # NAME NUMBER NODES
	wl init "$D/$1" --nodes "$3" --cap 190kW --roots "$NET.${2}1,$NET.${2}2,$NET.${2}3" >/dev/null; create_roots "$1"
	bg "$1manager" "$WL" manager --cluster "$D/$1" --id 1 --listen "$NET.${2}4:0"
	bg "$1agent" "$WL" node --cluster "$D/$1" --name "$3" --listen "$NET.${2}5:0" --demand 2kW
	ln -s "$D/$1" "$D/c/halls"; at "$1" token create slurm --role scheduler --out "$D/$1/slurm.token" >/dev/null
}
mkdir -p "$D/c/halls"; hall east 1 'n[01-02],e[01-64]'; hall west 2 'n[03-04],w[01-64]'
accounted; reconcile || exit 2
started() { until [ "$(squeue -h -j "$job" -o %t)" = R ]; do sleep 0.2; done; }
again() { scontrol requeue "$job"; sleep "$1"; until [ "$(squeue -h -j "$job" -o %t)" = PD ]; do sleep 0.2; done; scontrol update jobid="$job" excnodelist="$2" starttime=now || exit 2; started; } # WAIT NODES-TO-AVOID
job=$(submit -N2 -x 'n[01-02]' --wrap 'sleep 300'); started; sleep 4; reconcile; signal KILL west
if [ -n "${CONTROL:-}" ]; then again 3 'n[01-02]'; else again 3 'n[03-04]'; fi
sleep 4; again 25 'n[01-02]'; run_roots west root; sleep 8; scancel "$job"
for _ in 1 2; do sleep 6; reconcile || exit 2; done; sleep 4
sacct -XD -o jobid,start,end,nodelist; at west job list --since 1h
ran=$(sacct -XDnP -o nodelist,elapsedraw | awk -F'|' '$1 == "n[03-04]" { s += 2 * $2 } END { print s }')
at west usage --json | jq -e --argjson ran "$ran" '[.rows[0].node_s, $ran] | debug | .[0] - .[1] | fabs < 8'
