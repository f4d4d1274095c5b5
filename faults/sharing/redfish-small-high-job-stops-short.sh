#!/bin/bash
# No fault, redfish devices. A parallel high job of 8 nodes that needs nearly its whole range starts on idle nodes, beside a normal job that has watts to give.
# Right, as in 0.6.0: `reuse` holds. Wrong: it is owed over 16% of its ranges for about 20 s. CONTROL=1 has it need 2.6kW.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; unset WATTLEASE_CLUSTER WATTLEASE_DEVICES
power=3090; [ "${CONTROL:-}" ] && power=2600
printf '%s\n' 'duration: 105s' 'machine: {nodes: 128, cap: 245376, enclave_size: 64, nodes_per_process: 32, device: redfish}' jobs: \
	"- {id: a, nodes: 'n[0001-0008]', power: $power, spread: 0.02, noise: 0.01, start: 65s, priority: high, sync: 100ms, wait: 1800}" \
	"- {id: b, nodes: 'n[0009-0128]', power: 2900, spread: 0.02, noise: 0.01}" >"$D/s.yaml"
wl lab run "$D/s.yaml" --out "$D/out" >"$D/lab.log" 2>&1; code=$?
grep -E '^(reuse|misplaced_pct|work_lost_pct|owed_pct|owed_job_pct|floor_drops|wattlease:| +at) ' "$D/lab.log"; ((code < 2)) || exit 2
((code == 0))
