#!/bin/bash
# Eight machines are copied whole, device and ID included. The copies start while the originals are paused, and so become the nodes. The originals then go on.
# Right: the originals are second machines, with their floors reserved. Wrong: they keep their IDs, and nobody counts them. CONTROL=1 leaves the pause out.
. "$(dirname "$0")/../lib/lib.sh"
CAP=120kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[09-64]'; agent 'n[01-08]' s; sleep 3; cp -a "$D/dev" "$D/copies"
[ -n "$CONTROL" ] || kill -STOP "$PID_agents"
WATTLEASE_DEVICES=$D/copies bg copies "$WL" node --name 'n[01-08]' --listen "$NET.21:0" --demand 2.5kW; sleep 4; kill -CONT "$PID_agents"; sleep 15
copies=$(WATTLEASE_DEVICES=$D/copies wl device show 'n[01-08]' --json | python3 -c 'import json, sys; print(sum(d["setting_w"] for d in json.load(sys.stdin)))')
wl status | tee "$D/status" | grep -E '^(cap|floors|warning)'; s=$(($(sum) + copies)); echo "settings of $s W under a cap of 120000 W, $copies W of them in the copies"
((s > 110000 && s <= 120000)) && grep -q node_twins "$D/status"
