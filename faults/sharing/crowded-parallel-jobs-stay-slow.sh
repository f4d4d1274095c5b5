#!/bin/bash
# No fault, bmc devices. An enclave is full of high-priority parallel jobs of 2 uneven nodes, all with the lockstep hint. Each goes from 1.3kW a node to 2.4kW. The cap has room for them.
# Right: `reuse` holds. Wrong: in a crowded enclave small jobs get no stride, so their waiting nodes hold each other back while a low job has the watts. CONTROL=1: their nodes spin at the barrier.
. "$(dirname "$0")/../lib/lib.sh"; unset WATTLEASE_CLUSTER WATTLEASE_DEVICES
wait=1200; [ "$CONTROL" ] && wait=3100
{
	printf '%s\n' 'duration: 60s' 'machine: {nodes: 128, cap: 249600, enclave_size: 64, nodes_per_process: 32, device: bmc}' 'jobs:' '- {id: filler, nodes: "n[0065-0128]", power: 3100, priority: low}'
	for n in $(seq 1 2 64); do printf -- '- {id: a%d, nodes: "n[%04d-%04d]", priority: high, lockstep: true, power: [[0s, 1300], [14s, 2400]], spread: 0.1, sync: 50ms, wait: %d}\n' "$n" "$n" $((n + 1)) $wait; done
} >"$D/s.yaml"
wl lab run "$D/s.yaml" --out "$D/out" >"$D/lab.log" 2>&1; code=$?
grep -E '^(reuse|work_lost_pct|owed_pct|owed_job_pct|floor_drops|wattlease:| +at) ' "$D/lab.log"; ((code < 2)) || exit 2
((code == 0))
