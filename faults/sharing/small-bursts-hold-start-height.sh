#!/bin/bash
# No fault, no noise, bmc devices. An announced job draws 1.8kW a node, and 2kW for 1.25 s of every 5. Its nodes wait for nobody. A low job wants all that it leaves.
# Right: `reuse` holds, as in 0.4.0. Wrong: after its start the job is twice given far more than it draws, and the low job is at its floor. CONTROL=1 has it draw a steady 2kW.
# The verdict depends on where in the roots' cycle the jobs start, so it is played three times at once, and each must hold.
. "$(dirname "$0")/../lib/synclib.sh"
power='[[0s, 1800], [3750ms, 2000]], period: 5s'; [ "$CONTROL" ] && power=2000
job() { printf -- '- {id: a%d-%d, nodes: "n[%04d-%04d]", start: %dms, %s}\n' "$1" "$3" "$1" $(($1 + $2 - 1)) "$3" "$4"; }
play() {
	local at=$((($1 - 8) * 165))
	{
		printf '%s\n' 'duration: 45s' 'machine: {nodes: 128, enclave_size: 64, nodes_per_process: 32, cap: 262400, device: bmc}' 'jobs:' '- {id: filler, nodes: "n[0097-0128]", power: 3100, priority: low}'
		job 1 96 $at "power: $power"
	} >"$D/s.yaml"
	wl lab run "$D/s.yaml" --out "$D/out" >"$D/lab.log" 2>&1; code=$?
	grep -E '^(reuse|misplaced_pct|work_lost_pct|owed_pct|floor_drops|wattlease:| +at) ' "$D/lab.log"; ((code < 2)) || exit 2
	((code == 0))
}
thrice play
