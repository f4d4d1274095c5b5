#!/bin/bash
# A job dips for 30 ms in every 150, under a sensor whose window is 100 ms, beside a low job that wants all that is left.
# Right: `reuse` holds, though each node's readings look like a swing that can be followed.
. "$(dirname "$0")/../lib/simlib.sh"
score <(printf '%s\n' 'duration: 40s' 'machine: {nodes: 64, cap: 170kW, enclave_size: 64, nodes_per_process: 8, device: inband}' \
	'jobs: [{id: swing, nodes: "n[0001-0048]", noise: 0.01, power: [[0s, 3095], [120ms, 2163]], period: 150ms}, {id: low, nodes: "n[0049-0064]", power: 3.1kW, priority: low}]')
[ "$(figure reuse)" = held ]
