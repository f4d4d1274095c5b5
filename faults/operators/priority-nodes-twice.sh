#!/bin/bash
# Four jobs share the same 32 nodes of 64. wattlease_priority_nodes says 128, twice the whole machine, while priority_nodes_throttled and priority_draw_watts count each node once.
# With all 32 throttled, the share of throttled nodes reads 25%. Right (I8, I9): 32. CONTROL=1 gives each job 8 nodes of its own.
. "$(dirname "$0")/../lib/lib.sh"
CAP=120kW; up
for i in 1 2 3 4; do wl job start $i "$([ "$CONTROL" ] && printf 'n[%02d-%02d]' $((i * 8 - 7)) $((i * 8)) || echo 'n[01-32]')" >/dev/null || exit 2; done; sleep 3
curl -sS --noproxy '*' --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "https://$NET.$(leader):7400/metrics" | grep -E '^wattlease_(nodes |priority_.*normal)' | tee "$D/metrics"
grep -qxF 'wattlease_priority_nodes{priority="normal"} 32' "$D/metrics"
