#!/bin/bash
# A steady job on `bmc` devices rises to nearly its highest setting, beside a low job that has all the spare watts.
# Right: `reuse` holds. The watts are owed for just over 10 s.
. "$(dirname "$0")/../lib/simlib.sh"
score <(printf '%s\n' 'duration: 60s' 'machine: {nodes: 128, cap: 258kW, enclave_size: 64, managers: 1, nodes_per_process: 8, device: bmc}' \
	'jobs: [{id: a, nodes: "n[0001-0064]", power: [[0s, 1589], [20s, 3098]]}, {id: l, nodes: "n[0065-0128]", power: 3.1kW, priority: low}]')
[ "$(figure reuse)" = held ]
