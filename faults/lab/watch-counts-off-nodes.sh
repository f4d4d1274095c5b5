#!/bin/bash
# The agents of half the nodes stop, and an operator says `node off`, so their floors rightly go to the others. Their device files remain.
# `audit --watch` counts those at their floors, says BROKEN and exits 1, though it promises to report no excess that did not happen.
# Right: it leaves out nodes that are off. CONTROL=1 also deletes their device files.
. "$(dirname "$0")/../lib/lib.sh"
CAP=100kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-32]'; agent 'n[33-64]' 2; sleep 3
stop agent2; until wl node off 'n[33-64]' >/dev/null 2>&1; do sleep 1; done; sleep 5
[ "$CONTROL" ] && rm "$D"/dev/n{33..64}.*
wl status | head -n 4; wl audit --watch --for 3s
