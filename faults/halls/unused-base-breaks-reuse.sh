#!/bin/bash
# An idle hall has a base of 150kW and draws half of that, while the other hall's job is throttled.
# Wanted: `reuse` holds. But `cap` keeps every base reserved, and the ideal knows no bases, so the job is owed that half whatever the controller does.
. "$(dirname "$0")/../lib/simlib.sh"
score <(printf '%s\n' 'duration: 20s' 'jobs: [{id: busy, nodes: "n[0065-0128]", power: 2.9kW}]' 'machine: {nodes: 128, cap: 300kW, enclave_size: 64, halls: [' \
	'  {name: east, nodes: "n[0001-0064]", base: 150kW, limit: 190kW}, {name: west, nodes: "n[0065-0128]", base: 100kW, limit: 190kW}]}')
[ "$(figure reuse)" = held ]
