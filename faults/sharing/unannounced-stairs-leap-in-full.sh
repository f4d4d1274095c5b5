#!/bin/bash
# No fault, no noise, bmc devices. Six unannounced jobs of 16 nodes start 2 s apart. Each draws 1.4kW a node for 12 s, and then rises to 2.15kW in three steps. Their nodes wait for nobody. A low job wants all that they leave.
# Right: `reuse` holds, as in 0.4.0. Wrong: they take leaps of half their range, and about 10% of the cap is owed. CONTROL=1 leaves the steps out.
# The verdict depends on where in the roots' cycle the jobs start, so it is played three times at once, and each must hold.
. "$(dirname "$0")/../lib/synclib.sh"
power='[[0s, 1400], [12s, 1650], [14s, 1900], [16s, 2150]]'; [ "$CONTROL" ] && power=1400
job() { printf -- '- {id: a%d-%d, nodes: "n[%04d-%04d]", start: %dms, %s}\n' "$1" "$3" "$1" $(($1 + $2 - 1)) "$3" "$4"; }
play() {
	local at=$((($1 - 8) * 165))
	{
		printf '%s\n' 'duration: 48s' 'machine: {nodes: 128, enclave_size: 64, nodes_per_process: 32, cap: 276800, device: bmc}' 'jobs:' '- {id: filler, nodes: "n[0097-0128]", power: 3100, priority: low}'
		for j in {0..5}; do job $((16 * j + 1)) 16 $((at + 2000 * j)) "announce: false, spread: 0.03, skew: 2s, power: $power"; done
	} >"$D/s.yaml"
	wl lab run "$D/s.yaml" --out "$D/out" >"$D/lab.log" 2>&1; code=$?
	grep -E '^(reuse|misplaced_pct|work_lost_pct|owed_pct|floor_drops|wattlease:| +at) ' "$D/lab.log"; ((code < 2)) || exit 2
	((code == 0))
}
thrice play
