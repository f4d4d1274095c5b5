#!/bin/bash
# Needs root and nft. Eight machines can send but not hear, as behind a wrong firewall rule. They have just been copied whole, and the copies start with their leases.
# Right (B1): once those leases are over, the cap holds. Wrong: the copies pass for the originals at a new address, and the settings
# are 149.6 kW under 140 kW for over 10 s, although the roots hear all sixteen. CONTROL=1 leaves the rule out.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -n bash "$0"
ip link set lo up; . "$(dirname "$0")/../lib/lib.sh"
CAP=140kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[09-64]'
bg originals "$WL" node --name 'n[01-08]' --listen "$NET.22:7401" --demand 2.5kW; sleep 6; cp -a "$D/dev" "$D/copies"
[ -n "$CONTROL" ] || nft "table ip t { chain c { type filter hook input priority 0; ip daddr $NET.22 drop; }; }" || exit 2
WATTLEASE_DEVICES=$D/copies bg copies "$WL" node --name 'n[01-08]' --listen "$NET.21:7401" --demand 2.5kW; sleep 9
s=$(($(sum) + $(WATTLEASE_DEVICES=$D/copies wl device show 'n[01-08]' --json | python3 -c 'import json, sys; print(sum(d["setting_w"] for d in json.load(sys.stdin)))')))
wl status | grep -E '^(cap|floors)'; echo "settings of $s W under a cap of 140000 W"; ((s <= 140000))
