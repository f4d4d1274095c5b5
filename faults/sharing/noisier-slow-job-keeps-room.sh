#!/bin/bash
# No fault. An announced high-priority job on 96 bmc nodes draws a steady 2kW a node with 6% of noise. Its nodes wait for nobody. A low job on 32 inband nodes wants all that it leaves.
# Right: `reuse` holds, as in 0.4.0. Wrong: the least room, on top of the highest readings, keeps the low job short for over 10 s. CONTROL=1 leaves the noise out.
# The verdict depends on where in the roots' cycle the jobs start, so it is played three times at once, and each must hold.
. "$(dirname "$0")/../lib/synclib.sh"
noise=0.06; [ "$CONTROL" ] && noise=0
job() { printf -- '- {id: a%d-%d, nodes: "n[%04d-%04d]", start: %dms, %s}\n' "$1" "$3" "$1" $(($1 + $2 - 1)) "$3" "$4"; }
play() {
	local at=$((($1 - 8) * 165))
	{
		printf '%s\n' 'duration: 60s' 'machine: {nodes: 128, enclave_size: 64, nodes_per_process: 32, cap: 262400, device: bmc, types: [{nodes: "n[0097-0128]", device: inband}]}' 'jobs:' '- {id: filler, nodes: "n[0097-0128]", power: 3100, priority: low}'
		job 1 96 $at "priority: high, power: 2000, noise: $noise"
	} >"$D/s.yaml"
	wl lab run "$D/s.yaml" --out "$D/out" >"$D/lab.log" 2>&1; code=$?
	grep -E '^(reuse|misplaced_pct|work_lost_pct|owed_pct|floor_drops|wattlease:| +at) ' "$D/lab.log"; ((code < 2)) || exit 2
	((code == 0))
}
thrice play
