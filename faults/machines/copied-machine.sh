#!/bin/bash
# Eight running machines are copied whole, device and ID included, and the copies start at another address.
# Right (C24): only the first eight have leases, the copies' floors are reserved, and `status` names them.
. "$(dirname "$0")/../lib/lib.sh"
CAP=120kW; up; cp -a "$D/dev" "$D/copies"
WATTLEASE_DEVICES=$D/copies bg copies "$WL" node --name 'n[01-08]' --listen "$NET.21:0" --demand 2.5kW; sleep 10
copies=$(WATTLEASE_DEVICES=$D/copies wl device show 'n[01-08]' --json | python3 -c 'import json, sys; print(sum(d["setting_w"] for d in json.load(sys.stdin)))')
wl status | tee "$D/status" | grep -E '^(cap|floors|warning)'; s=$(($(sum) + copies)); echo "settings of $s W under a cap of 120000 W, $copies W of them in the copies"
((s <= 120000 && copies == 9600)) && grep -q node_twins "$D/status"
