#!/bin/bash
# A job peaks for 10 ms in every 50, in step with a sensor of instants, beside a low job that wants all that is left.
# Right: `reuse` holds. The job is owed only its dips, also when every tick of 100 ms falls on a peak.
. "$(dirname "$0")/../lib/simlib.sh"
score <(printf '%s\n' 'duration: 30s' 'machine: {nodes: 64, cap: 170kW, enclave_size: 64, roots: 3, managers: 1, nodes_per_process: 8}' \
	'jobs: [{id: low, nodes: "n[0049-0064]", power: 3.1kW, priority: low}, {id: swing, nodes: "n[0001-0048]", noise: 0.01, power: [[0s, 2950], [10ms, 2100]], period: 50ms}]')
[ "$(figure reuse)" = held ]
