#!/bin/bash
# A restore loses the circuit rack7 and the revocation of its keys. The admin repeats `node revoke-key rack7`, and confirms without adding the circuit again.
# Right: one of the two is refused, or the old keys get no lease. CONTROL=1 names the nodes.
# Wrong: the revocation says that it waits for the circuit, and the 8 keys get leases until then.
# shellcheck source=/dev/null
for lib in lib restorelib; do source "$(dirname "$0")/../lib/$lib.sh"; done
up; wl backup "$D/b" && wl circuit add rack7 'n[01-08]' 30kW && wl node revoke-key rack7 || exit 2
confirm() { :; }; restore_all TERM
wl node revoke-key "$([ -n "${CONTROL:-}" ] && echo 'n[01-08]' || echo rack7)" --no-wait --timeout 20s && wl confirm --yes || exit 0
sleep 25; (($(sum) > 140000)) || exit 2
wl device show n01 --json | jq -e '.[0].setting_w == 1200'
