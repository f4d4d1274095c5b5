#!/bin/bash
# No fault. 64 of 128 nodes have devices of 300 to 900 W, but are registered with the cluster's range (as `node add` does by default). The other 64 want 2.5kW.
# `status` and `floor` say that the small nodes' floors are 900 W, and no device can take more. Yet 1.2kW each is kept from the headroom.
# 541ef50: 19kW, 10% of the cap, is never leased, while 64 nodes are throttled, and no answer shows where it is. Right: at most 0.5% stays owed,
# or `status` counts those watts among the floors. CONTROL=1 registers the small nodes' range.
NODES='n[001-128]'; . "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[065-128]'
bg small "$WL" node --name 'n[001-064]' --listen "$NET.21:0" --min 300W --max 900W; sleep 2
[ -z "${CONTROL:-}" ] || wl node set 'n[001-064]' --min 300W --max 900W >/dev/null || exit 2
sleep 12; wl status | grep -E '^(cap|draw|floors|nodes)'; wl floor; wl why n128
wl status --json | python3 -c 'import json, sys; s = json.load(sys.stdin); idle = s["cap_w"] - s["floors_w"] - s["held_w"]
print(idle, "W are neither floors nor held, and", s["throttled"], "nodes are throttled"); sys.exit(2 if not s["throttled"] else idle > s["cap_w"] * 0.005)'
