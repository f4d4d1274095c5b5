#!/bin/bash
# Needs a real Slurm and its database: see dbdlib.sh. One controller serves two halls. A job runs on two nodes of each for 5 s, and then gives up both of west's.
# It runs in east for 25 s more. Nothing fails.
# Right (H12: "each hall bills its own part"): west bills about 10 node-seconds. CONTROL=1 keeps one node in west, which then bills about 35.
# Wrong: a list ends the job in west, and sacct's dates then prolong that run, so it pays for both freed nodes until its end in east.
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
if [ -n "${CONTROL:-}" ]; then kept='n[01-03]' right=35; else kept='n[01-02]' right=10; fi
job=$(submit -N4 --wrap 'sleep 30'); until [ "$(squeue -h -j "$job" -o %t)" = R ]; do sleep 0.2; done
sleep 5; scontrol update jobid="$job" nodelist="$kept" >/dev/null || exit 2
for _ in 1 2 3 4; do sleep 9; reconcile || exit 2; done; sleep 4
sacct -XD -o jobid,start,end,nodelist; at west job show "$job"
at west usage --json | jq -e --argjson right $right '.rows[0].node_s | debug | . - $right | fabs < 6'
