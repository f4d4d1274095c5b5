#!/bin/bash
# No fault, no noise, inband devices. Twelve high-priority parallel jobs at a time, each of 8 unlike nodes and 8 s, draw 1.94kW a node and then 1.8kW. A low job wants all that they leave.
# Right: `reuse` holds, as in 0.4.0. Wrong: room, tries and leaps keep nearly 3% of the cap from the low job. CONTROL=1 has their nodes wait for nobody.
# The verdict depends on where in the roots' cycle the jobs start, so it is played three times at once, and each must hold.
. "$(dirname "$0")/../lib/synclib.sh"
sync=', sync: 100ms, wait: 1500'; [ "$CONTROL" ] && sync=''
job() { printf -- '- {id: a%d-%d, nodes: "n[%04d-%04d]", start: %dms, %s}\n' "$1" "$3" "$1" $(($1 + $2 - 1)) "$3" "$4"; }
play() {
	local at=$((($1 - 8) * 165))
	{
		printf '%s\n' 'duration: 60s' 'machine: {nodes: 128, enclave_size: 64, nodes_per_process: 32, cap: 237440, device: inband}' 'jobs:' '- {id: filler, nodes: "n[0097-0128]", power: 3100, priority: low}'
		for j in {0..71}; do job $((j % 12 * 8 + 1)) 8 $((at + 667 * j)) "end: $((at + 667 * (j + 12)))ms, priority: high, spread: 0.1, power: [[0s, 1940], [4s, 1800]]$sync"; done
	} >"$D/s.yaml"
	wl lab run "$D/s.yaml" --out "$D/out" >"$D/lab.log" 2>&1; code=$?
	grep -E '^(reuse|misplaced_pct|work_lost_pct|owed_pct|floor_drops|wattlease:| +at) ' "$D/lab.log"; ((code < 2)) || exit 2
	((code == 0))
}
thrice play
