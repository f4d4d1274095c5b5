#!/bin/bash
# Eight nodes are powered down. `node off --no-wait` is saved, and `node on` follows at once. They boot with new addresses, as under DHCP.
# The word that the old machines are off is forgotten: each node is said to have a second machine, whose floor stays reserved until `node off --spare`.
# Right: 64 floors are reserved, with no warning. CONTROL=1 waits for `node off` to be enforced.
. "$(dirname "$0")/../lib/lib.sh"
CAP=120kW; roots --device "${DEVICE:-bmc}"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-08]' a; agent 'n[09-64]' b; sleep 7
stop agenta; rm "$D"/dev/n0[1-8].*; sleep "${GAP:-0}"
until wl node off 'n[01-08]' --timeout 20s $([ -n "$CONTROL" ] || echo --no-wait); do ((SECONDS < 40)) || exit 2; sleep 0.2; done; echo "at $SECONDS s"; try node on 'n[01-08]'
bg agenta "$WL" node --name 'n[01-08]' --listen "$NET.21:0" --demand 2.5kW; sleep 20
wl history --limit 3; wl status | grep -E '^(floors|nodes|warning)' | tee "$D/status"
grep -q '^floors *76.8kW' "$D/status" && ! grep -q ^warning "$D/status"
