#!/bin/bash
# No fault, bmc devices. Twelve announced high-priority jobs of 8 unlike nodes start a second apart. Each has 6% of noise, and steps once, from 1.6kW a node to 1.8kW. Their nodes wait for nobody. A low job wants all that they leave.
# Right: `reuse` holds, as in 0.4.0. Wrong: they earn leaps that they never draw, and 8 to 10% of the cap is owed. CONTROL=1 has them draw a steady 1.8kW.
# The verdict depends on where in the roots' cycle the jobs start, so it is played three times at once, and each must hold.
. "$(dirname "$0")/../lib/synclib.sh"
power='[[0s, 1600], [12s, 1800]], noise: 0.06'; [ "$CONTROL" ] && power=1800
job() { printf -- '- {id: a%d-%d, nodes: "n[%04d-%04d]", start: %dms, %s}\n' "$1" "$3" "$1" $(($1 + $2 - 1)) "$3" "$4"; }
play() {
	local at=$((($1 - 8) * 165))
	{
		printf '%s\n' 'duration: 50s' 'machine: {nodes: 128, enclave_size: 64, nodes_per_process: 32, cap: 262400, device: bmc}' 'jobs:' '- {id: filler, nodes: "n[0097-0128]", power: 3100, priority: low}'
		for j in {0..11}; do job $((8 * j + 1)) 8 $((at + 1000 * j)) "priority: high, spread: 0.1, skew: 400ms, power: $power"; done
	} >"$D/s.yaml"
	wl lab run "$D/s.yaml" --out "$D/out" >"$D/lab.log" 2>&1; code=$?
	grep -E '^(reuse|misplaced_pct|work_lost_pct|owed_pct|floor_drops|wattlease:| +at) ' "$D/lab.log"; ((code < 2)) || exit 2
	((code == 0))
}
thrice play
