#!/bin/bash
# Needs a real Slurm: see slurmlib.sh. It has no database. One controller serves two halls. A job gets two nodes of each, and waits a few seconds for one to boot.
# It runs for 15 s, and then gives up both of west's. It runs in east for 10 s more, and ends. Nothing fails.
# Right (H12: "each hall bills its own part"): west bills at least about 30 node-seconds. CONTROL=1 needs no boot.
# Wrong: Slurm dates the start after the boot, which is later than the notice, so west cuts all from there. Only the boot stays in the bill, with no gap.
export NO_DATABASE=1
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
accounted SuspendProgram=/bin/true ResumeProgram=/bin/true SuspendTime=3600 SuspendTimeout=2 ResumeTimeout=60; reconcile || exit 2; cd "$D" || exit 2
await() { for _ in $(seq 300); do "${@:2}" | grep -q "$1" && return; sleep 0.2; done; exit 2; }
[ -n "${CONTROL:-}" ] || { scontrol update nodename=n01 state=power_down; stop slurmd1; await '~' sinfo -h -n n01 -o %t; }
job=$(submit -N4 --wrap 'sleep 300'); await "^$job " at west job list
[ -n "${CONTROL:-}" ] || { sleep 4; bg slurmd1 slurmd -D -b -N n01; }
await RUNNING squeue -h -o %T; sleep 14; reconcile; scontrol update jobid="$job" nodelist='n[01-02]' >/dev/null || exit 2
sleep 1; reconcile; sleep 10; reconcile; scancel "$job"; sleep 4; at west job show "$job"
before=$(at west usage --json | jq '.rows[0].node_s')
reconcile; sleep 5; squeue -t all -o '%i %S %e %N'; at west job show "$job"
at west usage --json | jq -e --argjson before "$before" '[.rows[0].node_s, $before] | debug | .[0] > 26 and .[0] > .[1] - 4'
