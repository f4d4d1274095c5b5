#!/bin/bash
# A job that dips fills three enclaves of `bmc` devices, and a low job on `inband` ones wants its spare watts. Quick nodes make the promise stricter for all.
# Right: `reuse` holds.
. "$(dirname "$0")/../lib/simlib.sh"
score <(printf '%s\n' 'duration: 60s' \
	'machine: {nodes: 256, cap: 632kW, enclave_size: 64, managers: 1, nodes_per_process: 8, device: inband, types: [{nodes: "n[0001-0192]", device: bmc}]}' \
	'jobs: [{id: a, nodes: "n[0001-0192]", noise: 0.02, spread: 0.05, power: [[0s, 2806], [6s, 2445]], period: 9s}, {id: l, nodes: "n[0193-0256]", power: 3.1kW, priority: low}]')
[ "$(figure reuse)" = held ]
