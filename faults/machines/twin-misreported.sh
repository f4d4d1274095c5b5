#!/bin/bash
# Needs root and nft. As in copy-of-machine-cut-from-roots, eight machines are cut from the roots and copied. Their manager hears both, and `status` names the twins.
# The copies are then powered down. Right: the originals get the leases, and `status` says so. It is wrong in one of two ways, by a race with the leader's handover.
# Either "n01 is served at" the original, which stays at its floor, as the leader made its ID up. Or it is "served at" the dead copy, and the original, which has the lease, "is no longer heard".
# CONTROL=1 leaves the cut out.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -n bash "$0"
ip link set lo up; . "$(dirname "$0")/../lib/lib.sh"
CAP=140kW; roots; for n in 1 2; do bg manager$n "$WL" manager --id $n --listen "$NET.1$n:0"; done; agent 'n[09-64]'
bg originals "$WL" node --name 'n[01-08]' --listen "$NET.22:7401" --demand 2.5kW; sleep 3; cp -a "$D/dev" "$D/copies"; sleep 3
[ -n "$CONTROL" ] || nft "table ip t { chain c { type filter hook input priority 0; ip saddr $NET.22 ip daddr $NET.1-$NET.3 drop; ip saddr $NET.1-$NET.3 ip daddr $NET.22 drop; }; }" || exit 2
copies() { WATTLEASE_DEVICES=$D/copies bg copies "$WL" node --name 'n[01-08]' --listen "$NET.21:7401" --demand 2.5kW; }
copies; sleep 10; wl status | grep -E '^(cap|floors|warning)' | tee "$D/status"; grep -q node_twins "$D/status" || exit 2
stop copies; sleep 20; wl device show n01; wl status | grep ^warning | tee "$D/status"
wl device show n01 --json | python3 -c 'import json, sys; sys.exit(json.load(sys.stdin)[0]["setting_w"] == 1200)' && grep -q "served at $NET.22" "$D/status"
