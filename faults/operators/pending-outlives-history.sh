#!/bin/bash
# A floor is set on a node that is down, and waits for it. 20,000 other changes follow, as Slurm's power saving makes in some weeks. Then a second floor waits for another node.
# Right: `wattlease_oldest_pending_change_seconds` is 0 only "when everything saved is enforced", and `change_overdue` stays while the first waits.
# 57e97dd: the warning goes, and the metric stays 0 for good, also with the second change overdue. CONTROL=1 makes 200 changes.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-62]'; sleep 3
url=https://$NET.$(leader):7400; call() { curl -sS --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "$@"; }
show() { call "$url/metrics" | grep -E '^wattlease_(oldest|warn)' | tee "$D/metrics"; wl status | grep -E '^(pending|warning)'; }
wl floor set n64 2kW --wait 7s; show
count=20100; [ "$CONTROL" ] && count=200
yes "url = $url/v1/ramp" | head -$count | call -K - -d '{"ramp_w_per_min": 0}' --retry 20 --retry-delay 1 -Z --parallel-max 4 >/dev/null 2>&1
show; wl floor set n63 2kW --wait 7s; show
! grep -q 'oldest_pending_change_seconds 0$' "$D/metrics"
