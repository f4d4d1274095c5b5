#!/bin/bash
# No fault, no noise, inband devices. High-priority jobs of 16 nodes follow each other, six at a time. Each draws 1.5kW a node for 4 s and then 1.8kW for 8 s, and its nodes wait for nobody. Another job wants all that they leave.
# Right: `reuse` holds. Wrong: each job's one step earns it a try and a leap that it never uses, so the other job is owed nearly 4% of the cap. CONTROL=1 has them draw 1.8kW from the start.
. "$(dirname "$0")/../lib/lib.sh"; unset WATTLEASE_CLUSTER WATTLEASE_DEVICES
power='[[0s, 1500], [4s, 1800]]'; [ "$CONTROL" ] && power=1800
{
	printf '%s\n' 'duration: 48s' 'machine: {nodes: 128, cap: 227200, enclave_size: 64, nodes_per_process: 32, device: inband}' 'jobs:' '- {id: filler, nodes: "n[0097-0128]", power: 3100}'
	for at in $(seq 0 2 36); do
		first=$((at % 12 * 8 + 1))
		printf -- '- {id: a%d, nodes: "n[%04d-%04d]", priority: high, start: %ds, end: %ds, power: %s}\n' "$at" $first $((first + 15)) "$at" $((at + 12)) "$power"
	done
} >"$D/s.yaml"
wl lab run "$D/s.yaml" --out "$D/out" >"$D/lab.log" 2>&1; code=$?
grep -E '^(reuse|misplaced_pct|owed_pct|owed_job_pct|floor_drops|wattlease:| +at) ' "$D/lab.log"; ((code < 2)) || exit 2
((code == 0))
