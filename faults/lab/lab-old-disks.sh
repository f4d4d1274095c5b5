#!/bin/bash
# A scenario rolls back two disks of three (`disk: old`). The roots wait and the nodes stay at their floors, just as roots.md promises.
# The auditor excuses that only for empty disks, and fails the run for `reuse` with exit 1, while the lab itself prints "no root leads".
# Right: that time is unhealthy, and it does not exit 1. CONTROL=1 empties the two disks instead.
. "$(dirname "$0")/../lib/lib.sh"
disk=old; [ -z "$CONTROL" ] || disk=empty
cat >"$D/s.yaml" <<Y
name: old-disks
duration: 20s
machine: {nodes: 64, cap: 150kW, enclave_size: 64, nodes_per_process: 32}
jobs: [{id: ocean, nodes: "n[0001-0064]", power: 3kW}]
events: [{at: 2s, do: kill, target: ["root:1", "root:2"], disk: $disk, for: 1s}]
Y
unset WATTLEASE_CLUSTER WATTLEASE_DEVICES
wl lab run "$D/s.yaml" --out "$D/out" >"$D/said" 2>&1; code=$?
grep -E 'no root leads|held$|BROKEN|^ +at ' "$D/said"; echo "[exit $code]"; ((code != 1))
