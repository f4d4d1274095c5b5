#!/bin/bash
# No fault, inband devices. 24 high-priority jobs of 4 nodes have a steady mean of 2.1kW, with a noise of 10%. Another job wants all that they leave.
# Right: `reuse` holds. Wrong: the small jobs' draws rise by chance, so they keep being given room that they never use,
# and the other job is owed over 4% of the cap for most of the run. CONTROL=1 has no noise.
. "$(dirname "$0")/../lib/lib.sh"; unset WATTLEASE_CLUSTER WATTLEASE_DEVICES
noise=0.1; [ "$CONTROL" ] && noise=0
{
	printf '%s\n' 'duration: 45s' 'machine: {nodes: 128, cap: 265600, enclave_size: 64, nodes_per_process: 32, device: inband}' 'jobs:' '- {id: filler, nodes: "n[0097-0128]", power: 3100}'
	for n in $(seq 1 4 96); do printf -- '- {id: a%d, nodes: "n[%04d-%04d]", priority: high, power: 2100, noise: %s}\n' "$n" "$n" $((n + 3)) $noise; done
} >"$D/s.yaml"
wl lab run "$D/s.yaml" --out "$D/out" >"$D/lab.log" 2>&1; code=$?
grep -E '^(reuse|misplaced_pct|owed_pct|owed_job_pct|floor_drops|wattlease:| +at) ' "$D/lab.log"; ((code < 2)) || exit 2
((code == 0))
