#!/bin/bash
# Eight nodes still run the released agent, which falls at every deadline, when all are told to keep their settings.
# Right: the change names the eight, and is enforced only once their agent is upgraded.
. "$(dirname "$0")/../lib/lib.sh"
roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[09-64]'
bg old "$RELEASED" node --name 'n[01-08]' --listen "$NET.21:7500" --demand 2.5kW; sleep 3
wl node set 'n[01-64]' --when-cut-off keep --wait 3s; (($? == 5)) || exit 1
wl status | grep 'waits for n\[01-08\]$' || exit 1
stop old; bg new "$WL" node --name 'n[01-08]' --listen "$NET.21:7500" --demand 2.5kW
for _ in {1..100}; do wl status >"$D/status" && ! grep -q '^pending' "$D/status" && exit 0; sleep 0.1; done
cat "$D/status"; exit 1
