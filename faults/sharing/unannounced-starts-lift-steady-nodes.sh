#!/bin/bash
# No fault, bmc devices. Nobody announces the jobs of one enclave. Each is perfectly steady, on 8 nodes at 1.7kW, and one starts every 5 s. A low job wants all that they leave.
# Right: `reuse` holds. Wrong: the starts pass for one job that follows its room, so every unannounced node leaps by half its range, those that
# have long been steady too, and the low job is owed over 10% of the cap. CONTROL=1 announces the jobs.
. "$(dirname "$0")/../lib/lib.sh"; unset WATTLEASE_CLUSTER WATTLEASE_DEVICES
announce=false; [ "$CONTROL" ] && announce=true
{
	printf '%s\n' 'duration: 60s' 'machine: {nodes: 128, cap: 236800, enclave_size: 64, nodes_per_process: 32, device: bmc}' 'jobs:' '- {id: filler, nodes: "n[0065-0128]", power: 3100, priority: low}'
	for k in {0..7}; do printf -- '- {id: a%d, nodes: "n[%04d-%04d]", power: 1700, start: %ds, announce: %s}\n' "$k" $((8 * k + 1)) $((8 * k + 8)) $((k > 2 ? 5 * (k - 2) : 0)) $announce; done
} >"$D/s.yaml"
wl lab run "$D/s.yaml" --out "$D/out" >"$D/lab.log" 2>&1; code=$?
grep -E '^(reuse|misplaced_pct|owed_pct|owed_job_pct|floor_drops|wattlease:| +at) ' "$D/lab.log"; ((code < 2)) || exit 2
((code == 0))
