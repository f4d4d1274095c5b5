#!/bin/bash
# Needs root. 16 devices ignore their grants and draw the 3.1kW that they are granted. Then their grants stop arriving, while their reports still do. The leases
# run out, and each report says that the device draws above its floor. The manager leaves that out, so the machine draws 198kW under a cap that is "enforced" at 179.
# Right (C26, B1): they are named, and the machine fits its cap. CONTROL=1 cuts them by a lower priority, and cuts no link.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -n "$0"
ip link set lo up; . "$(dirname "$0")/../lib/lib.sh"
CAP=180kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
bg agent "$WL" node --name 'n[17-64]' --listen "$NET.20:0"; bg held "$WL" node --name 'n[01-16]' --listen "$NET.21:0"; sleep 3
wl job start j 'n[01-16]' --priority high >/dev/null || exit 2; sleep 2; wl device hold 'n[01-16]' 3.1kW; sleep 1
if [ -n "$CONTROL" ]; then wl job priority j low --no-wait; else nft "add table ip t; add chain ip t i { type filter hook input priority 0; }; add rule ip t i ip daddr $NET.21 drop"; fi || exit 2
sleep 8; wl status | grep -E '^(cap|draw|warning)' | tee "$D/said"
wl cap set 179kW --wait 2s; code=$?; echo "exit $code; the machine draws $(sum) W"
(($(sum) <= 180000)) && grep -q devices_departing "$D/said"
