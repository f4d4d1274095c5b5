#!/bin/bash
# A steady load on a slow sensor with the largest error that the limits allow. Right: `reuse` holds at each demand.
. "$(dirname "$0")/../lib/simlib.sh"
for watts in 2400 2600; do
	score <(printf '%s\n' 'duration: 60s' "machine: {nodes: 256, cap: $((179200 + 192 * watts)), enclave_size: 64, device: {write: 20ms, settle: 100ms, sample: 1s, window: 1s, error: 0.05, flag: false}}" \
		'jobs: [{id: calm, nodes: "n[0001-0192]", power: '"$watts"', priority: high}, {id: busy, nodes: "n[0193-0256]", power: 3.1kW}]')
	[ "$(figure reuse)" = held ] || exit 1
done
