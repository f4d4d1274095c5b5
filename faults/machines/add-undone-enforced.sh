#!/bin/bash
# 64 slow nodes use the whole cap, and their agent pauses, so `node add` of 32 more waits for room. Meanwhile somebody says `node off` for the 32.
# `node add` then prints "enforced" and exits 0 with no floor reserved, which is the word that they may be powered.
# Right: "replaced", exit 7, as a waiting `node on` gets. CONTROL=1 leaves the `node off` out.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; roots --device settle=2s; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
bg agent "$WL" node --name "$NODES" --listen "$NET.20:0" --demand 3.1kW; sleep 9
kill -STOP "$PID_agent"
wl node add 'm[01-32]' & adding=$!
sleep 0.2; [ -n "${CONTROL:-}" ] || try node off 'm[01-32]'
wait $adding; code=$?; kill -CONT "$PID_agent"; echo "node add exited with $code"
((code == 0)) || exit $((code != 7))
wl status | grep -E '^floors' | { read -r line; echo "$line"; [[ $line == *115.2kW\ reserved* ]]; }
