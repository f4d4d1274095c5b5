#!/bin/bash
# No fault, ideal devices. A rack holds a sixth of a parallel job at 1.7kW. The job has the lockstep hint, meets at a barrier each second, and draws little while it waits. Its other nodes get just what keeps pace, as operating.md says.
# Right: `lab run` passes that run. Wrong: the audit takes the 2% of the range by which they may lead for watts that they are owed, and says that `reuse` broke. CONTROL=1: no hint.
. "$(dirname "$0")/../lib/lib.sh"; unset WATTLEASE_CLUSTER WATTLEASE_DEVICES
cat >"$D/s.yaml" <<Y
duration: 40s
machine: {nodes: 128, cap: 278400, enclave_size: 64, nodes_per_process: 32, circuits: [{name: rack, nodes: "n[0001-0016]", limit: 27.2kW}]}
jobs:
- {id: solver, nodes: "n[0001-0096]", priority: high, power: 2400, sync: 1s, wait: 1300, lockstep: $([ "$CONTROL" ] && echo false || echo true)}
- {id: other, nodes: "n[0097-0128]", power: 3100, priority: low}
Y
wl lab run "$D/s.yaml" --out "$D/out" >"$D/lab.log" 2>&1; code=$?
grep -E '^(reuse|misplaced_pct|owed_pct|owed_job_pct|floor_drops|wattlease:| +at) ' "$D/lab.log"; ((code < 2)) || exit 2
((code == 0))
