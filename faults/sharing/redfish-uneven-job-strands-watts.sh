#!/bin/bash
# No fault, redfish devices. A steady high job, whose nodes' demands differ by up to 20%, follows another on half of the machine.
# Right, as in 0.6.0: `reuse` holds. Wrong: in about one run of three, its first guess leaves the nodes owed just over 4% of the cap for 12 to 15 s. CONTROL=1 has them differ by 2%, which fails too.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; unset WATTLEASE_CLUSTER WATTLEASE_DEVICES
spread=0.2; [ "${CONTROL:-}" ] && spread=0.02
printf '%s\n' 'duration: 120s' 'machine: {nodes: 128, cap: 311680, enclave_size: 64, nodes_per_process: 32, device: redfish}' jobs: \
	"- {id: o, nodes: 'n[0001-0064]', power: 2200, spread: 0.02, noise: 0.01, end: 65s}" \
	"- {id: a, nodes: 'n[0001-0064]', power: 2437, spread: $spread, noise: 0.01, start: 65s, priority: high}" \
	"- {id: b, nodes: 'n[0065-0128]', power: 2900, spread: 0.02, noise: 0.01}" >"$D/s.yaml"
wl lab run "$D/s.yaml" --out "$D/out" >"$D/lab.log" 2>&1; code=$?
grep -E '^(reuse|misplaced_pct|work_lost_pct|owed_pct|owed_job_pct|floor_drops|wattlease:| +at) ' "$D/lab.log"; ((code < 2)) || exit 2
((code == 0))
