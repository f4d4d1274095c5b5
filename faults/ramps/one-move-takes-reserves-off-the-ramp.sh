#!/bin/bash
# Under `ramp set 6kW/min` and a cap that binds nobody, 144 busy nodes draw 360kW. 16 others are idle and in quarantine. An operator then moves one node to the other enclave.
# Right (limits.md: "A move between enclaves ... costs no watt"): the busy nodes have their watts 10 s later. CONTROL=1 leaves the move out, and HOW=sound the quarantine.
# CHANGE=floor raises one node's floor by 100 W in place of the move. MORE=4 moves four more nodes, 12 s apart, and each costs as much again.
# Wrong: while any watt is in transit, the allowance is held to what was drawn. It also pays for reserves, which nobody draws, so the busy nodes lose those watts, and regain them only at the rate.
# shellcheck source=/dev/null
NODES='n[001-160]'; . "$(dirname "$0")/../lib/lib.sh"
CAP=550kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[017-160]'
few() { bg few "$WL" node --name 'n[001-016]' --listen "$NET.21:7500" --demand "$1"; }
quarantined() { [ "$(wl node list --state quarantined | grep -c '^n0')" = "$1" ]; }
draw() { wl device show --json | jq 'map(select(.node > "n016") | [.setting_w, 2500] | min) | add'; }
if [[ ${HOW:-} ]]; then few 500W; all_answer; else
	few 3kW; all_answer; wl device hold 'n[001-016]' 3.1kW; wl cap set 330kW --no-wait
	within 20 quarantined 16 || unfit "the devices are not caught"
	stop few; few 500W; sleep 1; wl device release 'n[001-016]'; wl cap set 550kW || unfit "the cap is not raised"
fi
wl enclave split e001 other || unfit "no split"; sleep 8
wl ramp set 6kW/min --no-wait || unfit "no ramp"; sleep 15
[[ ${HOW:-} ]] || quarantined 16 || unfit "the quarantine has ended"
before=$(draw); ((before > 359000)) || unfit "the busy nodes draw only $before W"
change=(node move n064 other); [[ ${CHANGE:-} != floor ]] || change=(floor set n064 1.3kW)
wl enclave list; wl node list n064; [[ ${CONTROL:-} ]] || wl "${change[@]}" || unfit "the change is not enforced"
for ((i = 0; i < ${MORE:-0}; i++)); do sleep 12; draw; wl node move "n07$i" other >/dev/null; done
sleep 10; after=$(draw); wl status
echo "the busy nodes drew $before W, and $after W 10 s later"; ((after > before - 3000))
