#!/bin/bash
# Needs root and nft. As in copy-of-machine-cut-from-roots, eight machines are cut from the roots and copied. Their manager hears both, and `status` names the twins.
# The originals' devices then ignore their grants and draw 2.5 kW. Their agents say so to the manager in every report, but it drops those, and `Copied` carries only a floor.
# Right (B1, C26): they are named, and the others are cut. Wrong: the cap stays "enforced" while the machine draws 150.4 kW under 140 kW, for good.
# CONTROL=1 leaves the cut out.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -n bash "$0"
ip link set lo up; . "$(dirname "$0")/../lib/lib.sh"
CAP=140kW; roots; for n in 1 2; do bg manager$n "$WL" manager --id $n --listen "$NET.1$n:0"; done; agent 'n[09-64]'
bg originals "$WL" node --name 'n[01-08]' --listen "$NET.22:7401" --demand 2.5kW; sleep 3; cp -a "$D/dev" "$D/copies"; sleep 3
[ -n "$CONTROL" ] || nft "table ip t { chain c { type filter hook input priority 0; ip saddr $NET.22 ip daddr $NET.1-$NET.3 drop; ip saddr $NET.1-$NET.3 ip daddr $NET.22 drop; }; }" || exit 2
copies() { WATTLEASE_DEVICES=$D/copies bg copies "$WL" node --name 'n[01-08]' --listen "$NET.21:7401" --demand 2.5kW; }
[ -z "$CONTROL" ] || { kill -STOP "$PID_originals"; (sleep 4; kill -CONT "$PID_originals") & } # so that the copies get the leases all the same
copies; sleep 14; wl status | grep -E '^(cap|floors|warning)' | tee "$D/status"; grep -q node_twins "$D/status" || exit 2
wl device hold 'n[01-08]' 2.5kW >/dev/null || exit 2; sleep 15
s=$(($(sum) + $(WATTLEASE_DEVICES=$D/copies wl device show 'n[01-08]' --json | python3 -c 'import json, sys; print(sum(d["setting_w"] for d in json.load(sys.stdin)))')))
wl status | grep -E '^(cap|draw|warning)' | cut -c 1-160; echo "settings of $s W under a cap of 140000 W"; ((s <= 140000))
