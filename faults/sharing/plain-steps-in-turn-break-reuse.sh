#!/bin/bash
# No fault, no noise, bmc devices. Three announced jobs of 32 nodes each step once from 1.8kW a node to 2.4kW, 3 s apart. Their nodes wait for nobody. A low job wants all that they leave.
# Right: `reuse` holds, as in 0.4.0. Wrong: over 4% of the cap stays owed for more than 10 s. CONTROL=1 leaves the steps out.
. "$(dirname "$0")/../lib/lib.sh"; unset WATTLEASE_CLUSTER WATTLEASE_DEVICES
high=2400; [ "$CONTROL" ] && high=1800
{
	printf '%s\n' 'duration: 45s' 'machine: {nodes: 128, enclave_size: 64, nodes_per_process: 32, cap: 300800, device: bmc}' 'jobs:' '- {id: filler, nodes: "n[0097-0128]", power: 3100, priority: low}'
	for j in 0 1 2; do
		printf -- '- {id: j%d, nodes: "n[%04d-%04d]", power: [[0s, 1800], [%dms, %d]]}\n' "$j" $((32 * j + 1)) $((32 * j + 32)) $((10173 + 3000 * j)) "$high"
	done
} >"$D/s.yaml"
wl lab run "$D/s.yaml" --out "$D/out" >"$D/lab.log" 2>&1; code=$?
grep -E '^(reuse|misplaced_pct|owed_pct|floor_drops|wattlease:| +at) ' "$D/lab.log"; ((code < 2)) || exit 2
((code == 0))
