#!/bin/bash
# No fault, no noise, inband devices. Twelve high-priority jobs at a time, each of 8 nodes, draw 1.94kW a node for 4 s and 1.8kW for 4 more. Their nodes wait for nobody. A low job wants all that they leave.
# Right: `reuse` holds, as in 0.4.0. Wrong: room and tries keep over 2% of the cap from the low job, against 0.7%. CONTROL=1 leaves the step out.
# The verdict depends on where in the roots' cycle the jobs start, so it is played three times at once, and each must hold.
. "$(dirname "$0")/../lib/synclib.sh"
power='[[0s, 1940], [4s, 1800]]'; [ "$CONTROL" ] && power=1940
job() { printf -- '- {id: a%d-%d, nodes: "n[%04d-%04d]", start: %dms, %s}\n' "$1" "$3" "$1" $(($1 + $2 - 1)) "$3" "$4"; }
play() {
	local at=$((($1 - 8) * 165))
	{
		printf '%s\n' 'duration: 60s' 'machine: {nodes: 128, enclave_size: 64, nodes_per_process: 32, cap: 237440, device: inband}' 'jobs:' '- {id: filler, nodes: "n[0097-0128]", power: 3100, priority: low}'
		for j in {0..71}; do job $((j % 12 * 8 + 1)) 8 $((at + 667 * j)) "end: $((at + 667 * (j + 12)))ms, priority: high, spread: 0.1, power: $power"; done
	} >"$D/s.yaml"
	wl lab run "$D/s.yaml" --out "$D/out" >"$D/lab.log" 2>&1; code=$?
	grep -E '^(reuse|misplaced_pct|work_lost_pct|owed_pct|floor_drops|wattlease:| +at) ' "$D/lab.log"; ((code < 2)) || exit 2
	((code == 0))
}
thrice play
