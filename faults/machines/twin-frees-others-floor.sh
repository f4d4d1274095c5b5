#!/bin/bash
# Needs root and nft. As in copy-of-machine-cut-from-roots, eight machines are cut from the roots and copied. Their manager hears both, and `status` names the twins.
# The floors are raised to 2.5 kW, which only the copies take. Their agents stop, with the machines still powered, so the manager serves the originals again. The floors are then lowered.
# Right (B1): the copies' 2.5 kW stay reserved. Wrong: the originals acknowledge for them, and the settings are 150.4 kW under an "enforced" 140 kW for as long as those agents are down.
# CONTROL=1 leaves the cut out.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -n bash "$0"
ip link set lo up; . "$(dirname "$0")/../lib/lib.sh"
CAP=140kW; roots; for n in 1 2; do bg manager$n "$WL" manager --id $n --listen "$NET.1$n:0"; done; agent 'n[09-64]'
bg originals "$WL" node --name 'n[01-08]' --listen "$NET.22:7401" --demand 2.5kW; sleep 3; cp -a "$D/dev" "$D/copies"; sleep 3
[ -n "$CONTROL" ] || nft "table ip t { chain c { type filter hook input priority 0; ip saddr $NET.22 ip daddr $NET.1-$NET.3 drop; ip saddr $NET.1-$NET.3 ip daddr $NET.22 drop; }; }" || exit 2
copies() { WATTLEASE_DEVICES=$D/copies bg copies "$WL" node --name 'n[01-08]' --listen "$NET.21:7401" --demand 2.5kW; }
[ -z "$CONTROL" ] || { kill -STOP "$PID_originals"; (sleep 4; kill -CONT "$PID_originals") & } # so that the copies get the leases all the same
copies; sleep 14; wl status | grep -E '^(cap|floors|warning)' | tee "$D/status"; grep -q node_twins "$D/status" || exit 2
wl floor set 'n[01-08]' 2.5kW || exit 2
kill -STOP "$PID_originals"; sleep 6 # only to settle a race: the leader may otherwise hand the leases over, as in twin-misreported
stop copies; kill -CONT "$PID_originals"; sleep 10
try floor set 'n[01-08]' 1.2kW --wait 10s; sleep 15
s=$(($(sum) + $(WATTLEASE_DEVICES=$D/copies wl device show 'n[01-08]' --json | python3 -c 'import json, sys; print(sum(d["setting_w"] for d in json.load(sys.stdin)))')))
wl status | grep -E '^(cap|floors)'; echo "settings of $s W under a cap of 140000 W"; ((s <= 140000))
