#!/bin/bash
# A scenario empties two disks of three. The roots wait and the nodes stay at their floors, just as roots.md promises.
# The auditor takes the roots for working again once all are up, and fails the run for `reuse`, with exit 1,
# while the lab itself prints "no root leads". Right: that time is unhealthy, and it exits 0. CONTROL=1 empties one disk.
. "$(dirname "$0")/../lib/lib.sh"
lost='["root:1", "root:2"]'; [ -n "$CONTROL" ] && lost='["root:1"]'
cat >"$D/s.yaml" <<Y
name: most-disks
duration: 20s
machine: {nodes: 64, cap: 150kW, enclave_size: 64, nodes_per_process: 32}
jobs: [{id: ocean, nodes: "n[0001-0064]", power: 3kW}]
events: [{at: 2s, do: kill, target: $lost, disk: empty, for: 1s}]
Y
unset WATTLEASE_CLUSTER WATTLEASE_DEVICES
wl lab run "$D/s.yaml" --out "$D/out" >"$D/said" 2>&1; code=$?
grep -E 'no root leads|held$|BROKEN|^ +at ' "$D/said"; echo "[exit $code]"; ((code != 1))
