#!/bin/bash
# No recovery has ever happened. Eight nodes are removed and powered down. A load leaves less than the floors, and the eight are added again.
# Today: for as long as they stay down, `status` warns that they were "not heard since the recovery, so each counts at its highest setting", which fires an alert.
# Both are false. A reboot while floors do not fit shows the same for a moment. Right: no `floors_assumed`. CONTROL=1 has no load.
. "$(dirname "$0")/lib.sh"
NODES='n[01-72]'; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-64]'; agent 'n[65-72]' 2; sleep 3
wl node remove 'n[65-72]' >/dev/null || exit 2; stop agent2
[ -n "${CONTROL:-}" ] || wl load set cooling 150kW --no-wait >/dev/null || exit 2
wl node add 'n[65-72]' --no-wait || exit 2; wl load set cooling 0W >/dev/null; sleep 4
wl status | tee "$D/status" | grep -E '^(draw|floors|warning)'; wl node list n65; ! grep -q floors_assumed "$D/status"
