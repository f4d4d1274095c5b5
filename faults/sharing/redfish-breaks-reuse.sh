#!/bin/bash
# On redfish devices, a job's demand is just above an even split, beside a low job that wants all that is left.
# Right: `reuse` holds. The first job is raised to show how much more it wants, and the low job's watts take over 10 s to come back.
. "$(dirname "$0")/../lib/simlib.sh"
score <(printf '%s\n' 'duration: 40s' 'machine: {nodes: 64, cap: 141kW, enclave_size: 64, roots: 3, managers: 1, nodes_per_process: 8, device: redfish}' \
	'jobs: [{id: low, nodes: "n[0049-0064]", power: 3.1kW, priority: low}, {id: calm, nodes: "n[0001-0048]", power: 2220}]')
[ "$(figure reuse)" = held ]
