#!/bin/bash
# 250,000 nodes on one machine of 32 idle cores and 128 GiB. DAY=giant-peak kills the leader and a manager at once.
# Right: every promise holds, and no node falls to its floor. 62e133a: giant-day breaks `reuse`, and giant-peak drops leases in some runs.
[[ ${LARGE:-} ]] || { echo "this would starve every other script: run it alone, with LARGE=1"; exit 2; }
. "$(dirname "$0")/../lib/lib.sh"
unset WATTLEASE_CLUSTER WATTLEASE_DEVICES
"$WL" lab generate --day "${DAY:-giant-day}" --seed "${SEED:-64202}" >"$D/day.yaml" || exit 2
"$WL" lab run "$D/day.yaml" --out "$D/out" | tee "$D/audit"
grep -q '^floor_drops' "$D/audit" || exit 2
grep -Eq '^floor_drops +0$' "$D/audit" && ! grep -q BROKEN "$D/audit"
