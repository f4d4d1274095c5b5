#!/bin/bash
# Demand rises with no notice, on slow devices whose sensors have no flag. Right: `reuse` holds.
# In the first case each small raise is within the sensor's error. In the second, a window holds several settings.
. "$(dirname "$0")/../lib/simlib.sh"
rise() {
	score <(printf '%s\n' 'duration: 60s' "machine: {nodes: 64, cap: $1, enclave_size: 64, nodes_per_process: 8, device: {flag: false, $2}}" \
		"jobs: [{id: a, nodes: 'n[0001-0032]', power: 3.1kW, priority: low}, {id: b, $3}]")
	[ "$(figure reuse)" = held ]
}
rise 120kW 'write: 150ms, settle: 2s, sample: 1s, error: 0.02, bias: 0.01' 'nodes: n0064, power: 3.1kW, start: 13s, announce: false' &&
	rise 140kW 'write: 500ms, window: 1s, error: 0.005' 'nodes: "n[0033-0064]", spread: 0.2, power: [[0s, 1500], [5.3s, 2200], [5.8s, 2300]]'
