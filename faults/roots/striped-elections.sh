#!/bin/bash
# 9,600 nodes under thousands of circuits that span enclaves, with no fault. It needs about 16 idle cores.
# Right: no election after the first, and no node falls to its floor. 541ef50: other work delays the leader's heartbeats, and it is replaced again and again.
. "$(dirname "$0")/../lib/lib.sh"
unset WATTLEASE_CLUSTER WATTLEASE_DEVICES; wl lab run scenarios/hard/striped.yaml --out "$D/out" | tee "$D/audit"
grep -q '^floor_drops' "$D/audit" || exit 2
grep -Eq '^floor_drops +0$' "$D/audit" && ! grep -r 'was elected after' "$D/out" --include='*.log'
