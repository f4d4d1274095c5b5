#!/bin/bash
# Eight devices ignore their grants, and `status` says that the cap is NOT in force. A `cap set` waits for them. The operator removes those nodes, which stay powered.
# The overdraw is forgotten, their leases go to others, and both `status` and the waiting `cap set` say "enforced" while the machine draws further over its cap than before.
# Right: only a reading within the grant or `node off` clears an overdraw. CONTROL=1 does not remove them.
NODES='n[01-72]'; . "$(dirname "$0")/../lib/lib.sh"
CAP=120kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; bg agent "$WL" node --name "$NODES" --listen "$NET.20:0"; sleep 3 # each wants 3.1kW
wl device hold 'n[01-08]' 3.1kW; sleep 4; wl status | grep ^cap; echo "the machine draws $(sum) W"
try cap set 115kW --wait 12s >"$D/set" & sleep 1
[ -n "$CONTROL" ] || try node remove 'n[01-08]'
wait $!; cat "$D/set"; sleep 5; wl status | grep -E '^(cap|draw|warning)' | tee "$D/status"; s=$(sum); echo "the machine draws $s W"
((s <= 115000)) || { grep -q '^cap.*NOT in force' "$D/status" && ! grep -qF '[exit 0]' "$D/set"; }
