#!/bin/bash
# The roots and the manager are upgraded, and some agents still are of the last release ($FORMAT6). Eight machines are copied whole, as in copied-machine.
# ORIGINAL=old|new and COPY=old|new choose the agents; by default the originals are new and the copies, as from an older image, are old.
# Right (B1, C24; deploying.md: agents of the last release work with this version): the copies' floors are reserved, and `status` names them.
# Wrong: 129.5 kW for good under a cap of 120 that is "enforced", with no warning. CONTROL=1: both are new.
. "$(dirname "$0")/../lib/lib.sh"
declare -A binary=([old]=$FORMAT6 [new]=$WL); [ -z "$CONTROL" ] || binary[old]=$WL
CAP=120kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
bg agent "${binary[${ORIGINAL:-new}]}" node --name "$NODES" --listen "$NET.20:0" --demand 2.5kW; sleep 3; cp -a "$D/dev" "$D/copies"
WATTLEASE_DEVICES=$D/copies bg copies "${binary[${COPY:-old}]}" node --name 'n[01-08]' --listen "$NET.21:0" --demand 2.5kW; sleep 20
copies=$(WATTLEASE_DEVICES=$D/copies wl device show 'n[01-08]' --json | python3 -c 'import json, sys; print(sum(d["setting_w"] for d in json.load(sys.stdin)))')
wl status | tee "$D/status" | grep -E '^(cap|floors|warning)'; s=$(($(sum) + copies)); echo "settings of $s W under a cap of 120000 W, $copies W of them in the copies"
((s <= 120000)) && grep -q node_twins "$D/status"
