#!/bin/bash
# No fault, bmc devices. A parallel job that nobody announced starts on 32 idle nodes, at one of four times, and wants 2.8kW on each. The cap has room for it.
# Right: `reuse` holds each time. Wrong: its nodes are found one by one, and each is cut again while it waits for the others.
. "$(dirname "$0")/../lib/simlib.sh"
for start in 5 6 7 8; do
	score <(printf '%s\n' 'duration: 45s' 'machine: {nodes: 256, cap: 400kW, enclave_size: 64, nodes_per_process: 32, device: bmc}' 'jobs:' '- {id: filler, nodes: "n[0193-0256]", power: 3100, priority: low}' \
		"- {id: solver, nodes: \"n[0001-0032]\", power: 2800, start: ${start}s, noise: 0.01, spread: 0.02, sync: 50ms, wait: 1300, announce: false}")
	[ "$(figure reuse)" = held ] || exit 1
done
