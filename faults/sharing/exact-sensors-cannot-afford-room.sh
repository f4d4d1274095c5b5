#!/bin/bash
# No fault. The sensors have no error, and read a mean over 100 ms. Two announced high-priority jobs draw a steady 2.6kW a node with 2% of noise. Their nodes wait for nobody. A low job wants all that they leave.
# Right: `reuse` holds, as in 0.4.0. Wrong: the least room is as large as on inband devices, so 1.1% of the cap is owed where 0.7% may be. CONTROL=1 has the sensors read instants.
# The verdict depends on where in the roots' cycle the jobs start, so it is played three times at once, and each must hold.
. "$(dirname "$0")/../lib/synclib.sh"
window=100ms; [ "$CONTROL" ] && window=0s
job() { printf -- '- {id: a%d-%d, nodes: "n[%04d-%04d]", start: %dms, %s}\n' "$1" "$3" "$1" $(($1 + $2 - 1)) "$3" "$4"; }
play() {
	local at=$((($1 - 8) * 165))
	{
		printf '%s\n' 'duration: 40s' 'machine: {nodes: 128, enclave_size: 64, nodes_per_process: 32, cap: 307200, device: {sample: 100ms, window: '"$window"'}}' 'jobs:' '- {id: filler, nodes: "n[0097-0128]", power: 3100, priority: low}'
		for first in 1 49; do job $first 48 $at "priority: high, power: 2600, noise: 0.02"; done
	} >"$D/s.yaml"
	wl lab run "$D/s.yaml" --out "$D/out" >"$D/lab.log" 2>&1; code=$?
	grep -E '^(reuse|misplaced_pct|work_lost_pct|owed_pct|floor_drops|wattlease:| +at) ' "$D/lab.log"; ((code < 2)) || exit 2
	((code == 0))
}
thrice play
