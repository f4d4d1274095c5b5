#!/bin/bash
# Needs a real Slurm: see slurmlib.sh. It has no database. One controller serves two halls. A job runs on two nodes of each for 15 s, and then gives up both of west's.
# It runs in east for 10 s more, and ends. Nothing fails. With STALLED=1 there is a database, which is down at the last reconciliation.
# Right (H12: "each hall bills its own part"): west bills about 30 node-seconds. CONTROL=1 leaves out the reconciliation after the end.
# Wrong: squeue gives the ended job's last nodes with its first start, and west takes that to mean that it never ran there. Its whole bill is wiped, with no gap.
[ "$STALLED" ] || export NO_DATABASE=1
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
sleep 14; reconcile; scontrol update jobid="$job" nodelist='n[01-02]' >/dev/null || exit 2
sleep 1; reconcile; sleep 10; reconcile; scancel "$job"; sleep 4; at west job show "$job"
[ -z "${STALLED:-}" ] || stop slurmdbd
[ -n "${CONTROL:-}" ] || reconcile
sleep 5; at west job show "$job"
at west usage --json | jq -e '.rows[0] | debug | .node_s > 26 and .energy_j > 40000'
