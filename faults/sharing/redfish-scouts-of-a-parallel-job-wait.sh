#!/bin/bash
# No fault, redfish devices, under a cap that leaves little. A steady parallel job of high priority starts on half of the machine, and is due all of the headroom.
# Right: it loses under 30% of its work. Wrong: its scouts wait for the other nodes, their draw passes for its need, and it loses about 45%.
# CONTROL=1 has its nodes draw as much at the barrier as at work.
. "$(dirname "$0")/../lib/lib.sh"; unset WATTLEASE_CLUSTER WATTLEASE_DEVICES
waiting=1600; [ "${CONTROL:-}" ] && waiting=2300
printf '%s\n' 'duration: 80s' 'machine: {nodes: 128, cap: 204800, enclave_size: 64, nodes_per_process: 32, device: redfish}' jobs: \
	"- {id: a, nodes: 'n[0001-0064]', power: 2300, start: 20s, priority: high, sync: 200ms, wait: $waiting}" "- {id: b, nodes: 'n[0065-0128]', power: 2800}" >"$D/s.yaml"
wl lab run "$D/s.yaml" --out "$D/out" >"$D/lab.log" 2>&1; code=$?
grep -E '^(reuse|misplaced_pct|work_lost_pct|floor_drops|wattlease:| +at) ' "$D/lab.log"; ((code < 2)) || exit 2
((code == 0)) && awk '$1 == "work_lost_pct" { right = $2 < 30 } END { exit !right }' "$D/lab.log"
