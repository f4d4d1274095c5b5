#!/bin/bash
# No fault, no noise, bmc devices, two halls. Six announced high-priority jobs of 16 nodes start 2 s apart, each within one enclave, and draw a steady 1.4kW a node. A low job wants all that they leave.
# Right: `reuse` holds, as in 0.4.0. Wrong: no job in a hall counts as local, so each keeps its first height for 5 s though its nodes draw far less. CONTROL=1 has them run from the outset.
# The verdict depends on where in the roots' cycle the jobs start, so it is played three times at once, and each must hold.
. "$(dirname "$0")/../lib/synclib.sh"
on=1; [ "$CONTROL" ] && on=0
job() { printf -- '- {id: a%d-%d, nodes: "n[%04d-%04d]", start: %dms, %s}\n' "$1" "$3" "$1" $(($1 + $2 - 1)) "$3" "$4"; }
play() {
	local at=$((($1 - 8) * 165))
	{
		printf '%s\n' 'duration: 40s' 'machine: {nodes: 128, enclave_size: 64, nodes_per_process: 32, cap: 243200, device: bmc, halls: [{name: h1, nodes: "n[0001-0064]", base: 77800, limit: 198400}, {name: h2, nodes: "n[0065-0128]", base: 77800, limit: 198400}]}' 'jobs:' '- {id: filler, nodes: "n[0097-0128]", power: 3100, priority: low}'
		for j in {0..5}; do job $((16 * j + 1)) 16 $((on * (3000 + at + 2000 * j))) "priority: high, power: 1400"; done
	} >"$D/s.yaml"
	wl lab run "$D/s.yaml" --out "$D/out" >"$D/lab.log" 2>&1; code=$?
	grep -E '^(reuse|misplaced_pct|work_lost_pct|owed_pct|floor_drops|wattlease:| +at) ' "$D/lab.log"; ((code < 2)) || exit 2
	((code == 0))
}
thrice play
