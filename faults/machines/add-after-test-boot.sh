#!/bin/bash
# A cap of 100kW has room for 64 nodes' floors, and not for 96. 32 new nodes are booted once before they are registered, and powered down again.
# `node add` for them is then "enforced", because their floors are reserved already, although that reserve has no room. Powered on that word, settings are 115.2kW for good.
# Right (C7): it is refused, as it is without the first boot (CONTROL=1).
CAP=100kW; . "$(dirname "$0")/../lib/lib.sh"
up; wl node-key 'm[01-32]' >/dev/null
if [ -z "${CONTROL:-}" ]; then
  agent 'm[01-32]' trial; sleep 3; stop agenttrial; rm "$D"/dev/m[0-9]*; sleep 6 # powered down, they draw nothing
fi
try node add 'm[01-32]' --wait 8s | tee "$D/out"; grep -q '\[exit 0\]' "$D/out" || exit 0
agent 'm[01-32]' 2; sleep 6; s=$(sum); echo "settings: $s W, under a cap of 100000 W"
((s <= 100000))
