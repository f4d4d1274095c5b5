#!/bin/bash
# All roots are 200 ms away, and a manager is cut from its nodes. Right: a takeover costs no lease. Wrong: the takeover ends too late, and its nodes fall to their floors.
# DELAY sets another distance.
. "$(dirname "$0")/../lib/simlib.sh"
score <(printf '%s\n' 'duration: 15s' 'machine: {nodes: 128, cap: 320kW, enclave_size: 64, roots: 3, managers: 2}' 'jobs: [{id: busy, nodes: "n[0001-0128]", power: 3kW}]' \
	'events: [{at: 2s, do: degrade, target: "root:all", delay: '"${DELAY:-200ms}"', for: 13s}, {at: 7s, do: cut, target: "manager:1", from: "n[0001-0128]", for: 6s}]')
(($(figure floor_drops) == 0))
