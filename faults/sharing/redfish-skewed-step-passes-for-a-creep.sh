#!/bin/bash
# No fault, redfish devices. After a steady minute, a job's 16 nodes step from 1.8kW to 2.8kW within 8 s of each other, beside a low job that has watts to give.
# Right: `reuse` holds. Wrong: in about one run of three, its raise comes too late. CONTROL=1 has it want 2.8kW throughout.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; unset WATTLEASE_CLUSTER WATTLEASE_DEVICES
power='[[0s, 1800], [60s, 2800]]'; [ "${CONTROL:-}" ] && power=2800
printf '%s\n' 'duration: 100s' 'machine: {nodes: 128, cap: 310kW, enclave_size: 64, nodes_per_process: 32, device: redfish}' jobs: \
	"- {id: a, nodes: 'n[0001-0016]', power: $power, skew: 8s, spread: 0.02, noise: 0.01}" \
	"- {id: b, nodes: 'n[0017-0128]', power: 2900, priority: low}" >"$D/s.yaml"
wl lab run "$D/s.yaml" --out "$D/out" >"$D/lab.log" 2>&1; code=$?
grep -E '^(reuse|misplaced_pct|work_lost_pct|owed_pct|owed_job_pct|floor_drops|wattlease:| +at) ' "$D/lab.log"; ((code < 2)) || exit 2
((code == 0))
