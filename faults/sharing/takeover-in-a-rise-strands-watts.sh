#!/bin/bash
# No noise, bmc devices. A flat high-priority job, whose nodes wait for nobody, goes from 1.6kW a node to 2kW, and its manager dies a second later. A low job wants all that it leaves.
# Right: `reuse` holds, since another manager has taken over within a second. Wrong: the successor gives the job far more than it draws, and the low job is owed over 5.5% of the cap for 10 s of 20. CONTROL=1 kills nothing.
. "$(dirname "$0")/../lib/lib.sh"; unset WATTLEASE_CLUSTER WATTLEASE_DEVICES
event='{at: 25s, do: kill, target: "manager:e001"}'; [ "$CONTROL" ] && event=
printf '%s\n' 'duration: 50s' 'machine: {nodes: 128, cap: 224kW, enclave_size: 64, nodes_per_process: 32, device: bmc}' "events: [$event]" 'jobs:' \
	'- {id: a, nodes: "n[0001-0064]", priority: high, power: [[0s, 1600], [24s, 2000]]}' '- {id: filler, nodes: "n[0065-0128]", power: 3100, priority: low}' >"$D/s.yaml"
wl lab run "$D/s.yaml" --out "$D/out" >"$D/lab.log" 2>&1; code=$?
grep -E '^(reuse|misplaced_pct|owed_pct|owed_job_pct|floor_drops|wattlease:| +at) ' "$D/lab.log"; ((code < 2)) || exit 2
((code == 0))
