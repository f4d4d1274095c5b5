#!/bin/bash
# No fault, redfish devices. A noisy job on three quarters of the machine needs about an even split, beside a low job that wants all that is left.
# Right: `reuse` holds. Wrong: some of its nodes are pinned, as those of a starved parallel job would be, so it gets one bold guess, and the low job's watts take over 10 s to come back.
. "$(dirname "$0")/../lib/simlib.sh"
score <(printf '%s\n' 'duration: 40s' 'machine: {nodes: 64, cap: 128kW, enclave_size: 64, roots: 3, managers: 1, nodes_per_process: 8, device: redfish}' jobs: \
	"- {id: noisy, nodes: 'n[0001-0048]', power: 1940, noise: 0.08, spread: 0.03}" "- {id: low, nodes: 'n[0049-0064]', power: 3.1kW, priority: low}")
[ "$(figure reuse)" = held ]
