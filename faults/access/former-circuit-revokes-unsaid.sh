#!/bin/bash
# A restore loses the circuit rack7. Its revocation is repeated, and it is added again. Later it is removed, and the admin says `node revoke-key rack7`.
# Right: that is refused like any unknown name, or says that it ends no node's key. CONTROL=1 adds the circuit before the first revocation.
# Wrong: the name passes for a node's for good, so the command says only "enforced".
# shellcheck source=/dev/null
for lib in lib restorelib; do source "$(dirname "$0")/../lib/$lib.sh"; done
add() { wl circuit add rack7 'n[01-08]' 30kW --no-wait; }
revoke() { wl node revoke-key rack7 --no-wait; }
up; wl backup "$D/b" && add && revoke || exit 2; confirm() { :; }; restore_all TERM
if [ -n "${CONTROL:-}" ]; then add && revoke; else revoke && add; fi || exit 2
wl confirm --yes >/dev/null && wl node rotate-key n01 >/dev/null && wl circuit remove rack7 --no-wait || exit 2
try node revoke-key rack7 | tee "$D/said"; grep -q 'no node or circuit\|exit [^0]' "$D/said"
