#!/bin/bash
# No fault. A small parallel job of high priority starts on redfish devices, in a hall that is at its limit, 1.4 s before another. Normal and low jobs have watts to give.
# Right: `reuse` holds. Wrong: in most runs it is owed over 16% of its range until the run ends. CONTROL=1 leaves the second job out.
. "$(dirname "$0")/../lib/lib.sh"; unset WATTLEASE_CLUSTER WATTLEASE_DEVICES
sed "${CONTROL:+/j161t31/d}" "${0%.sh}.yaml" >"$D/s.yaml"
wl lab run "$D/s.yaml" --out "$D/out" >"$D/lab.log" 2>&1; code=$?
grep -E '^(reuse|misplaced_pct|owed_job_pct|floor_drops|wattlease:| +at) ' "$D/lab.log"; ((code < 2)) || exit 2
((code == 0))
