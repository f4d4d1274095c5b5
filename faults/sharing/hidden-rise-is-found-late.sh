#!/bin/bash
# No fault. The demand of a small, noisy parallel job creeps up on slow devices, and its nodes draw little while they wait.
# Right: `reuse` holds. Wrong: in about 1 run in 15, noise hides the outcome of a trial, and the next comes 8 s later.
. "$(dirname "$0")/../lib/simlib.sh"
steps=$(for second in {0..40}; do printf '[%ds, %d], ' "$second" $((1800 + 30 * second)); done)
for seed in {1..32}; do
	for device in gpu bmc; do
		go run ./cmd/simulate score --seed "$seed" <(printf '%s\n' 'duration: 80s' "machine: {nodes: 64, cap: 110kW, enclave_size: 64, roots: 3, managers: 1, nodes_per_process: 8, device: $device}" jobs: \
			"- {id: hungry, nodes: 'n[0049-0064]', power: 3100, priority: low}" \
			"- {id: rising, nodes: 'n[0001-0008]', noise: 0.04, sync: 140ms, wait: 1300, power: [${steps%, }]}") || exit
	done
done
