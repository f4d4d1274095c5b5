#!/bin/bash
# 256 busy nodes are under a ramp of 60kW/min. The cap is lowered from 700kW to 450kW, and put back 20 s later. Meanwhile an enclave is split or merged every 2 s.
# Right: the draw rises "only this fast, whatever the cause" (limits.md), with a lead of about 6 s of the rate, and the cushions or 2% of an enclave's range. This script allows 30kW in 3 s.
# Wrong: the watts of each move count as in transit for some seconds after they have arrived, so the ramp's allowance never follows the cap down. The raise comes in one jump.
# CONTROL=1 moves no node. DEVICE picks another kind than inband.
# shellcheck source=/dev/null disable=SC2034
NODES='n[001-256]' CAP=700kW; . "$(dirname "$0")/../lib/lib.sh"
roots --device "${DEVICE:-inband}"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
bg agent "$WL" node --name "$NODES" --listen "$NET.20:0" --demand 3.1kW; all_answer
within 30 settings_are '> 690000' || unfit "the nodes do not have their watts"
wl ramp set 60kW/min >/dev/null || unfit "the ramp is not enforced"
regroup() { while :; do wl enclave split e001 e002 --no-wait; sleep "${GAP:-2}"; wl enclave merge e001 e002 --no-wait; sleep "${GAP:-2}"; done >>"$D/moves.log" 2>&1; }
[[ ${CONTROL:-} ]] || regroup &
sleep 1; wl cap set 450kW >/dev/null || unfit "the lowering is not enforced"
throughout 20 settings_are '<= 450000' || unfit "the cap does not hold"
wl cap set 700kW --no-wait >/dev/null || unfit "the raise is not saved"
throughout 2 settings_are '<= 480000' && exit 0
echo "just after the raise the settings are $(sum) W, and were at most 450000 W for 20 s before it"; exit 1
