#!/bin/bash
# Needs a real Slurm and its database: see dbdlib.sh. One controller serves two halls. A job runs on two nodes of each for 4 s, is suspended, which a list sees, and is resumed. It then has another such pause.
# A list comes. The job then gives up both of west's nodes, and the next list is 20 s later. Nothing fails.
# Right (H12; slurm.md, "to within 2 s for each ... resize"): west bills the time until the resize. CONTROL=1 leaves the first pause out.
# Wrong: it pays for both freed nodes until that list.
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
job=$(submit -N4 --wrap 'sleep 300'); until [ "$(squeue -h -j "$job" -o %t)" = R ]; do sleep 0.2; done; began=$SECONDS; sleep 4
[ -n "${CONTROL:-}" ] || { scontrol suspend "$job"; sleep 4; reconcile; sleep 2; scontrol resume "$job"; ((began += 6)); }
sleep 3; scontrol suspend "$job"; sleep 4; scontrol resume "$job"; ((began += 4)); sleep 3; reconcile; sleep 3; scontrol update jobid="$job" nodelist='n[01-02]' >/dev/null || exit 2; ran=$((2 * (SECONDS - began)))
sleep 20; reconcile || exit 2; scancel "$job"
for _ in 1 2; do sleep 5; reconcile || exit 2; done; sleep 4
sacct -XD -o jobid,start,end,suspended,nodelist; at west job list --since 1h
at west usage --json | jq -e --argjson ran $ran '[.rows[0].node_s, $ran] | debug | .[0] - .[1] | fabs < 10'
