#!/bin/bash
# A job of one node starts with no notice, on a slow device whose sensor is noisy and has no flag.
# Right: `reuse` holds. Wrong: in about 1 seed in 75 the job waits over 10 s for its watts.
. "$(dirname "$0")/../lib/simlib.sh"
for seed in 30 93 155 241 {1..300}; do
	go run ./cmd/simulate score --seed "$seed" <(printf '%s\n' 'duration: 32s' \
		'machine: {nodes: 64, cap: 120kW, enclave_size: 64, nodes_per_process: 8, device: {flag: false, write: 150ms, settle: 2s, sample: 1s, error: 0.02, bias: 0.01}}' \
		'jobs: [{id: a, nodes: "n[0001-0032]", power: 3.1kW, priority: low}, {id: b, nodes: n0064, power: 3.1kW, start: 13s, announce: false}]') || exit
done
