#!/bin/bash
# No fault, no noise, bmc devices. Two announced high-priority jobs draw 1.4kW a node for 6 s, and then climb by 20 W a second to 1.8kW. Their nodes wait for nobody. A low job wants all that they leave.
# Right: `reuse` holds, as in 0.4.0. Wrong: the climb earns leaps to 2.4kW that nobody draws, and each keeps the low job at its floor for 5 s or more. CONTROL=1 leaves the climb out.
# The verdict depends on where in the roots' cycle the jobs start, so it is played three times at once, and each must hold.
. "$(dirname "$0")/../lib/synclib.sh"
power='[0s, 1400]'; [ "$CONTROL" ] || for i in {1..80}; do power+=", [$((6000 + 250 * i))ms, $((1400 + 5 * i))]"; done
play() {
	local at=$((($1 - 8) * 165))
	{
		printf '%s\n' 'duration: 45s' 'machine: {nodes: 128, enclave_size: 64, nodes_per_process: 32, cap: 262000, device: bmc}' 'jobs:' '- {id: filler, nodes: "n[0097-0128]", power: 3100, priority: low}'
		for j in 1 2; do echo "- {id: a$j, nodes: \"n[$(seq -s, -f %04g $j 2 96)]\", priority: high, start: ${at}ms, power: [$power]}"; done
	} >"$D/s.yaml"
	wl lab run "$D/s.yaml" --out "$D/out" >"$D/lab.log" 2>&1; code=$?
	grep -E '^(reuse|misplaced_pct|work_lost_pct|owed_pct|floor_drops|wattlease:| +at) ' "$D/lab.log"; ((code < 2)) || exit 2
	((code == 0))
}
thrice play
