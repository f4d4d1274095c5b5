#!/bin/bash
# No fault, bmc devices. An enclave is full of parallel jobs of 2 nodes, with no lockstep hint. Each goes from 1.5kW a node to 2.4kW, and the cap has room for that.
# Right: `reuse` holds. Wrong: such jobs get no try, so their nodes hold each other back while a low job has the watts.
. "$(dirname "$0")/../lib/simlib.sh"
score <(
	printf '%s\n' 'duration: 60s' 'machine: {nodes: 128, cap: 249600, enclave_size: 64, nodes_per_process: 32, device: bmc}' 'jobs:' '- {id: filler, nodes: "n[0065-0128]", power: 3100, priority: low}'
	for n in $(seq 1 2 64); do printf -- '- {id: a%d, nodes: "n[%04d-%04d]", power: [[0s, 1500], [14s, 2400]], spread: 0.03, sync: 200ms, wait: 1300}\n' "$n" "$n" $((n + 1)); done
)
[ "$(figure reuse)" = held ]
