#!/bin/bash
# No fault, inband devices. The nodes of a parallel job step between 1.6kW and 2.5kW every 8 s, each up to 4.3 s late. A low job wants all that is left.
# Right: the job loses under 8% of its work. Wrong: its steady nodes are held near their draws, each one's rise then stalls them all, and it loses over 10%.
# CONTROL=1 has the nodes step together.
. "$(dirname "$0")/../lib/lib.sh"; unset WATTLEASE_CLUSTER WATTLEASE_DEVICES
skew=4.3s; [ "${CONTROL:-}" ] && skew=0s
printf '%s\n' 'duration: 70s' 'machine: {nodes: 128, cap: 268800, enclave_size: 64, nodes_per_process: 32, device: inband}' jobs: \
	"- {id: a, nodes: 'n[0001-0032]', power: [[0s, 1600], [8s, 2500]], period: 16s, skew: $skew, sync: 150ms, wait: 1600, curve: 0.5}" \
	"- {id: low, nodes: 'n[0033-0128]', power: 3100, priority: low}" >"$D/s.yaml"
wl lab run "$D/s.yaml" --out "$D/out" >"$D/lab.log" 2>&1; code=$?
grep -E '^(reuse|misplaced_pct|work_lost_pct|floor_drops|wattlease:| +at) ' "$D/lab.log"; ((code < 2)) || exit 2
((code == 0)) && awk '$1 == "work_lost_pct" { right = $2 < 8 } END { exit !right }' "$D/lab.log"
