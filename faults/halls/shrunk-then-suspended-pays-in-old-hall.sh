#!/bin/bash
# Needs a real Slurm: see slurmlib.sh. It has no database, unless DATABASE=1. One controller serves two halls. Ana's job runs on two nodes of each for 5 s, and gives up
# both of west's, which Bob's job then has. Lists see that. Later Ana's is suspended for 3 s in east, and runs on. Nothing fails.
# Right (H12: "each hall bills its own part"): west bills Ana for about 10 node-seconds, and Bob for all of his time. CONTROL=1 does not suspend her job.
# Wrong: each list from then on gives her job more time on its old nodes in west, with Bob's energy.
[ "$DATABASE" ] || export NO_DATABASE=1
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
accounted; accounts ana bob; reconcile || exit 2; cd "$D" || exit 2
started() { until [ "$(squeue -h -j "$1" -o %t)" = R ]; do sleep 0.2; done; }
job=$(submit -A ana -N4 --wrap 'sleep 300'); started "$job"; sleep 5; scontrol update jobid="$job" nodelist='n[01-02]' >/dev/null || exit 2
sleep 1; reconcile; other=$(submit -A bob -N2 -w 'n[03-04]' --wrap 'sleep 300'); started "$other"; sleep 5; reconcile
[ -n "${CONTROL:-}" ] || { scontrol suspend "$job"; sleep 3; scontrol resume "$job"; }
for _ in 1 2 3; do sleep 8; reconcile || exit 2; done; sleep 3; scancel "$job"; sleep 3; scancel "$other"
for _ in 1 2; do sleep 6; reconcile || exit 2; done; sleep 4
at west job list --since 1h
at west usage --json | jq -e '.rows | INDEX(.name) | debug | .ana.node_s < 20 and .bob.gap_node_s < 4'
