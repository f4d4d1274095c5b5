#!/bin/bash
# All roots are 200 ms away, and a manager dies. Right: a takeover costs no lease. 541ef50: most nodes fall to their floors.
. "$(dirname "$0")/../lib/simlib.sh"
score <(printf '%s\n' 'duration: 20s' 'machine: {nodes: 512, cap: 1280kW, enclave_size: 128, roots: 5, managers: 2}' 'jobs: [{id: busy, nodes: "n[0001-0512]", power: 3kW}]' \
	'events: [{at: 3s, do: degrade, target: "root:all", delay: 200ms, for: 15s}, {at: 8s, do: kill, target: "manager:1"}]')
(($(figure floor_drops) == 0))
