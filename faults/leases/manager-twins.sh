#!/bin/bash
# wattlease-manager@1 is enabled on two machines. Both serve enclaves, and the cap holds.
# Right: the second exits, or `status` gives both addresses. 541ef50: one manager "with 4 enclaves" at an address that serves 2, no warning, and the history tells of a restart that never was.
. "$(dirname "$0")/../lib/lib.sh"
NODES='n[001-256]' CAP=560kW; up --enclave-size 64; bg twin "$WL" manager --id 1 --listen "$NET.11:0"; sleep 10
wl status | grep -E '^(managers|warning)'; wl history | grep takeover; grep -h serving "$D/twin.log" | tail -1
! kill -0 $PID_twin 2>/dev/null || { wl status | grep -qF "$NET.10:" && wl status | grep -qF "$NET.11:"; }
