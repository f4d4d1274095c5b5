#!/bin/bash
# 256 steady nodes on `bmc` devices each draw 2.5kW, well under the cap, under a ramp of 6kW/min. Half of them have floors of 2.2kW, which are put back to 1.2kW.
# Right (journal/band.md: the size of a change of floors is in transit, and comes back at once), as in 0.6.0: 14 s later the draw is within 3kW of what it was. CONTROL=1 sets no ramp.
# Wrong: about 7kW stay away, and come back only at the ramp's rate.
# shellcheck source=/dev/null disable=SC2034
NODES='n[001-256]' CAP=700kW; . "$(dirname "$0")/../lib/lib.sh"
draw() { wl device show --json | jq 'map([.setting_w, 2500] | min) | add'; }
is_full() { (($(draw) > 638500)); }
roots --device bmc; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent "$NODES"; all_answer
wl floor set 'n[001-128]' 2.2kW || unfit "the floors are not raised"
sleep 8; within 20 is_full || unfit "the nodes do not have their watts"
[[ ${CONTROL:-} ]] || wl ramp set 6kW/min || unfit "no ramp"
sleep 3; before=$(draw); wl floor set 'n[001-128]' 1.2kW --no-wait || unfit "the floors are not lowered"
sleep 14; after=$(draw); echo "the draw was $before W, and is $after W"; ((after >= before - 3000))
