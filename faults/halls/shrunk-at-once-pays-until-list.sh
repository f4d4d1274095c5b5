#!/bin/bash
# Needs a real Slurm and its database: see dbdlib.sh. One controller serves two halls. A job starts on two nodes of each, and at once gives up both of west's.
# The next reconciliation is 25 s later. Nothing fails.
# Right (H12; slurm.md, "to within 2 s for each ... resize"): west bills a few node-seconds. CONTROL=1 waits 3 s before the resize.
# Wrong: it has the node time until that reconciliation.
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
accounted; reconcile || exit 2; cd "$D" || exit 2
job=$(submit -N4 --wrap 'sleep 300'); until [ "$(squeue -h -j "$job" -o %t)" = R ]; do sleep 0.2; done
[ -z "${CONTROL:-}" ] || sleep 3
sleep 0.3; scontrol update jobid="$job" nodelist='n[01-02]' >/dev/null || exit 2
sleep 25; reconcile; scancel "$job"; sleep 4; reconcile; sleep 4; at west job list --since 1h
at west usage --json | jq -e '.rows[0] | debug | .node_s < 12'
