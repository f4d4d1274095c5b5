#!/bin/bash
# Nodes that keep their settings hang for 20 s, and an urgent job starts on the others.
# Wanted: `reuse` holds. But `cap` keeps the hung nodes' watts reserved, and the ideal knows no faults, so the urgent job is owed them whatever the controller does.
. "$(dirname "$0")/../lib/simlib.sh"
score <(printf '%s\n' 'duration: 30s' 'machine: {nodes: 128, cap: 290kW, enclave_size: 64, when_cut_off: keep}' \
	'jobs: [{id: hung, nodes: "n[0001-0064]", power: 2.9kW}, {id: urgent, nodes: "n[0065-0128]", start: 6s, power: 2.9kW, priority: high}]' \
	'events: [{at: 5s, do: hang, target: "n[0001-0064]", for: 20s}]')
[ "$(figure reuse)" = held ]
