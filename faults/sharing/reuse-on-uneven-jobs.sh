#!/bin/bash
# The nodes of a steady job differ by up to 30%, with no fault: on slow devices, and on quick ones just after a deep cut.
# Right: `reuse` holds. The light nodes must not be taken to wait for the others.
. "$(dirname "$0")/../lib/simlib.sh"
uneven() {
	score <(printf '%s\n' 'duration: 32s' "machine: {nodes: 64, cap: 140kW, enclave_size: 64, nodes_per_process: 8, device: $1}" "events: [$3]" \
		"jobs: [{id: a, nodes: 'n[0001-0032]', power: 3.1kW}, {id: b, nodes: 'n[0033-0064]', spread: 0.3, power: $2}]")
	[ "$(figure reuse)" = held ]
}
uneven bmc 2kW '' && uneven inband '[[0s, 2400], [5.3s, 2300], [5.6s, 2200]]' \
	'{at: 6.4s, do: set_cap, cap: 80kW, expect: ok}, {at: 7.9s, do: set_cap, cap: 140kW, expect: ok}'
