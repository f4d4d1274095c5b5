#!/bin/bash
# Nodes that keep their settings hang for 20 s, and an urgent job starts on the others.
# Right: `reuse` holds, since the hung nodes' watts must stay reserved. The audit says that the urgent job is owed them.
. "$(dirname "$0")/../lib/simlib.sh"
score <(printf '%s\n' 'duration: 30s' 'machine: {nodes: 128, cap: 290kW, enclave_size: 64, when_cut_off: keep}' \
	'jobs: [{id: hung, nodes: "n[0001-0064]", power: 2.9kW}, {id: urgent, nodes: "n[0065-0128]", start: 6s, power: 2.9kW, priority: high}]' \
	'events: [{at: 5s, do: hang, target: "n[0001-0064]", for: 20s}]')
[ "$(figure reuse)" = held ]
