#!/bin/bash
# A parallel job with the lockstep hint dips every 2.8 s, and its nodes' needs differ by 8%.
# Right: it loses at most 4% of its work, as it once did. That is a score, and no promise. Wrong: it loses 4.7%.
. "$(dirname "$0")/../lib/simlib.sh"
score <(printf '%s\n' 'duration: 38s' 'machine: {nodes: 128, cap: 300kW, enclave_size: 128, roots: 3, managers: 1, nodes_per_process: 8}' 'jobs:' \
	'- {id: a, nodes: "n[0001-0064]", power: [[0s, 2.85kW], [2.3s, 1.9kW]], period: 2.8s, spread: 0.08, noise: 0.01, sync: 60ms, lockstep: true}' \
	'- {id: b, nodes: "n[0065-0128]", power: 3.1kW}')
awk -v lost="$(figure work_lost_pct)" 'BEGIN { exit lost > 4 }'
