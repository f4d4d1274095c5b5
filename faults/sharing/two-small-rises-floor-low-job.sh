#!/bin/bash
# No fault, no noise, bmc devices. A steady high-priority job, whose nodes wait for nobody, rises twice by 150W, 12 s apart. A low job wants all that it leaves.
# Right: `reuse` holds. Wrong: each rise earns a leap of half the range, 950W a node, that the job never uses, and the low job is at its floors meanwhile. CONTROL=1 has no rise.
. "$(dirname "$0")/../lib/lib.sh"; unset WATTLEASE_CLUSTER WATTLEASE_DEVICES
power='[[0s, 1400], [25s, 1550], [37s, 1700]]'; [ "$CONTROL" ] && power=1700
printf '%s\n' 'duration: 60s' 'machine: {nodes: 128, cap: 246400, enclave_size: 64, nodes_per_process: 32, device: bmc}' 'jobs:' \
	"- {id: a, nodes: \"n[0001-0096]\", priority: high, power: $power}" '- {id: filler, nodes: "n[0097-0128]", power: 3100, priority: low}' >"$D/s.yaml"
wl lab run "$D/s.yaml" --out "$D/out" >"$D/lab.log" 2>&1; code=$?
grep -E '^(reuse|misplaced_pct|owed_pct|owed_job_pct|floor_drops|wattlease:| +at) ' "$D/lab.log"; ((code < 2)) || exit 2
((code == 0))
