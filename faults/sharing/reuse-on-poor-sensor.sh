#!/bin/bash
# A steady load on a device whose sensor is slow and noisy, but within the limits. Right: `reuse` holds. 541ef50 keeps more watts unused than is promised.
. "$(dirname "$0")/../lib/simlib.sh"
score <(printf '%s\n' 'duration: 60s' 'machine: {nodes: 256, cap: 640kW, enclave_size: 64, device: {write: 20ms, settle: 100ms, sample: 1s, window: 1s, error: 0.03, flag: false}}' \
	'jobs: [{id: calm, nodes: "n[0001-0192]", power: 2.4kW, priority: high}, {id: busy, nodes: "n[0193-0256]", power: 3.1kW}]')
[ "$(figure reuse)" = held ]
