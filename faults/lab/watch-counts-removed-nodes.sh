#!/bin/bash
# The agents of half the nodes stop. An operator says `node off` and then `node remove`, so their floors rightly go to the others. Their device files remain.
# `audit --watch` counts those at their floors again, says BROKEN and exits 1, though it promises to report no excess that did not happen.
# Right: it does not say BROKEN. CONTROL=1 leaves out the removal.
. "$(dirname "$0")/../lib/lib.sh"
CAP=100kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-32]'; agent 'n[33-64]' 2; sleep 3
stop agent2; until wl node off 'n[33-64]' >/dev/null 2>&1; do ((SECONDS < 40)) || exit 2; sleep 1; done
[ -n "$CONTROL" ] || wl node remove 'n[33-64]' || exit 2
sleep 5; wl status | head -n 4; wl audit --watch --for 3s; (($? != 1))
