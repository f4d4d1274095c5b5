#!/bin/bash
# No fault, no noise, bmc devices. Sixteen unannounced jobs of 4 nodes start 2 s apart, and draw a steady 1.5kW a node. Their nodes wait for nobody. A low job wants all that they leave.
# Right: `reuse` holds, as in 0.4.0. Wrong: each is held at 78% of its range while a later one wakes, and the low job goes short. CONTROL=1 starts them all at time zero.
. "$(dirname "$0")/../lib/lib.sh"; unset WATTLEASE_CLUSTER WATTLEASE_DEVICES
{
	printf '%s\n' 'duration: 45s' 'machine: {nodes: 128, enclave_size: 64, nodes_per_process: 32, cap: 195kW, device: bmc}' 'jobs:' '- {id: filler, nodes: "n[0097-0128]", power: 3100, priority: low}'
	for j in {0..15}; do
		start=$((4 + 2 * j)); [ "$CONTROL" ] && start=0
		printf -- '- {id: j%d, nodes: "n[%04d-%04d]", power: 1500, start: %ds, announce: false}\n' "$j" $((4 * j + 1)) $((4 * j + 4)) "$start"
	done
} >"$D/s.yaml"
wl lab run "$D/s.yaml" --out "$D/out" >"$D/lab.log" 2>&1; code=$?
grep -E '^(reuse|misplaced_pct|owed_pct|floor_drops|wattlease:| +at) ' "$D/lab.log"; ((code < 2)) || exit 2
((code == 0))
