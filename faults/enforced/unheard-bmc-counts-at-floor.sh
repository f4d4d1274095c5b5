#!/bin/bash
# Eight busy nodes are registered as capped through their BMCs, and their agent has never run. Nothing limits them, so they draw 24.8kW.
# Right: a cap of 20kW is not called enforced, and one of 26kW is. Once the agent runs, 20kW is enforced, and the BMCs agree.
# Wrong: the nodes counted at their floors, "will stay at the floor", and 20kW "enforced" at once.
. "$(dirname "$0")/../lib/lib.sh"
NODES='n[1-8]' CAP=30kW; bg mock "$WL" device mock --dir "$D/mock" --nodes "$NODES"
roots --type "name=bmc nodes=$NODES device=redfish mode=enforce"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
within 10 test -e "$D/mock/meters.yaml" || unfit "the mock does not run"
can_draw() { [ "$(wl device mock show --dir "$D/mock" --json | jq "map(.bound_w) | add $1")" = true ]; }
wl cap set 26kW || exit 1
wl cap set 20kW --wait 8s; saved=$?; wl status | tee "$D/status"; wl why n1; wl node list
((saved == 5)) && ! grep -qE 'stay at the floor|will get no lease' "$D/status" && ! status_is '.standing == "enforced"' || exit 1
bg agent "$WL" node --redfish "$D/mock/redfish.yaml" --listen "$NET.20:0"
within 60 status_is '.standing == "enforced"' && throughout 10 can_draw '<= 20000' || exit 1

# A node that is switched on may have lost its limit meanwhile, so it has room for all that it can draw before it is powered.
wl device mock set n1 --dir "$D/mock" --fault off; within 40 wl node off n1 || unfit "n1 is not off"
within 40 can_draw '>= 19000' || unfit "the others do not get its watts"
stop agent; wl device mock set n1 --dir "$D/mock" --limit none
bg agent "$WL" node --name 'n[2-8]' --redfish "$D/mock/redfish.yaml" --listen "$NET.20:0"
wl node on n1 --wait 60s || exit 1
wl device mock set n1 --dir "$D/mock" --fault none; wl status
throughout 10 can_draw '<= 20000'
