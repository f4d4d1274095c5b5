#!/bin/bash
# A job of 254 slow nodes draws a perfectly steady 2.4kW, and leaves a low job of 2 nodes just the watts that it wants: 0.6% of the cap.
# Right: the low job gets half of them or more. It stays at its floor, since no sensor shows that the large job is not throttled 0.6% above its demand.
. "$(dirname "$0")/../lib/simlib.sh"
score <(printf '%s\n' 'duration: 60s' 'machine: {nodes: 256, cap: 615.8kW, enclave_size: 64, nodes_per_process: 8, device: bmc}' \
	'jobs: [{id: large, nodes: "n[0001-0254]", power: 2.4kW}, {id: small, nodes: "n[0255-0256]", power: 3.1kW, priority: low}]')
awk -v stranded="$(figure stranded_pct)" 'BEGIN { exit stranded > 0.3 }'
