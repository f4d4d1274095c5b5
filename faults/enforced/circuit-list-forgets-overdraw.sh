#!/bin/bash
# Eight nodes of a 28kW rack ignore their grants, and the rack draws about 35kW: `circuit list` says "NOT in force".
# Then their agent dies. The rack's other nodes get the lapsed leases, so it draws about 40kW.
# 541ef50: `circuit list` now says "binds", with a margin of "at least" a few watts and a draw of at most the limit,
# though the roots still have the overdraw on record (`status` names the nodes, and `circuit set` goes on waiting).
# Right: silence does not clear an overdraw, so the circuit stays "NOT in force". With CONTROL=1 the agent lives.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-08]' a; agent 'n[09-64]' b; sleep 3
wl circuit add rack 'n[01-16]' 28kW >/dev/null || exit 2
wl device hold 'n[01-08]' 3.1kW; sleep 4
wl circuit list
[ -n "$CONTROL" ] || stop agenta
sleep 7
draw=$(wl device show 'n[01-16]' --json | python3 -c 'import json, sys; print(sum(min(d["setting_w"], 2500) for d in json.load(sys.stdin)))')
echo "the rack draws $draw W"; ((draw > 28000)) || exit 2
wl status | grep devices_departing
wl circuit list | tee "$D/list"
grep -q 'NOT in force' "$D/list"
