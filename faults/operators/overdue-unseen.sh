#!/bin/bash
# Eight devices ignore their grants, and are named for it. A lowering of their rack's limit, and then one of the cap, waits 8 s and exits 5: "`wattlease status` shows what it waits for".
# Right: status lists both as pending and warns of limit_overdue and cap_overdue; oldest_pending_change_seconds is above 0 and circuits_unenforced is 1.
# 541ef50: nothing is pending or overdue, and both metrics are 0 while circuit_enforced_watts is 7.6kW over the limit. CONTROL=1 holds no device, and then all is rightly 0.
. "$(dirname "$0")/../lib/lib.sh"
CAP=140kW; up; wl circuit add rack 'n[01-16]' 48kW >/dev/null
[ "$CONTROL" ] || wl device hold 'n[01-08]' 3.1kW >/dev/null; sleep 4
try circuit set rack 25kW --wait 8s & a=$!; try cap set 130kW --wait 8s | tee "$D/cap"; wait $a
wl status | grep -E '^(cap|pending|warning)' | tee "$D/status"; wl circuit list
curl -sS --noproxy '*' --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "https://$NET.$(leader):7400/metrics" |
  grep -E '^wattlease_(oldest|warnings|circuits_unenforced|circuit_(enforced|limit))' | tee "$D/metrics"
zeros=$(grep -cE '^wattlease_(oldest|circuits_unenforced).* 0$' "$D/metrics")
if grep -q 'exit 0' "$D/cap"; then [ "$CONTROL" ] && [ $zeros = 2 ]; else [ $zeros = 0 ] && [ "$(grep -cE '^pending|(cap|limit)_overdue' "$D/status")" -ge 4 ]; fi
