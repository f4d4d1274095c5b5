#!/bin/bash
# 16 nodes are powered down and switched off. During an `audit --watch`, an operator says `node on` for them, and powers nothing up.
# The watch counts their left-over devices from the moment that this is saved, before the others have been cut for them, and exits 1 with "BROKEN cap".
# Right: no excess is reported, since the 48 powered nodes never pass the cap. CONTROL=1 leaves out the `node on`.
. "$(dirname "$0")/../lib/lib.sh"
CAP=110kW; roots --device bmc; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-48]'; agent 'n[49-64]' 2
sleep 5; stop agent2; sleep 4; wl node off 'n[49-64]' --timeout 30s || exit 2; sleep 12
wl audit --watch --for 10s & watch=$!
sleep 3.7; [ -n "$CONTROL" ] || try node on 'n[49-64]'
wait $watch
