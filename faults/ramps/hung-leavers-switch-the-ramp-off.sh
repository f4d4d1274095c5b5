#!/bin/bash
# 256 busy nodes keep their settings when cut off, under a ramp of 60kW/min. 64 of them hang, and are removed, which waits for them. The cap is then lowered from 700kW to 550kW, and put back 15 s later.
# Right: the draw rises "only this fast, whatever the cause" (limits.md), with a lead of about 6 s of the rate, and the cushions or 2% of an enclave's range. This script allows 30kW in 3 s.
# Wrong: what the hung nodes wanted counts as in transit for as long as they wait to leave, beside the watts that they hold. So every fall of up to that size, however long, comes back in one jump.
# CONTROL=1 does not remove them. HOW=move moves them to a new enclave, and HOW=revoke revokes their keys.
# shellcheck source=/dev/null disable=SC2034
NODES='n[001-256]' CAP=700kW; . "$(dirname "$0")/../lib/lib.sh"
roots --device inband --when-cut-off keep; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
bg busy "$WL" node --name 'n[065-256]' --listen "$NET.20:0" --demand 3.1kW; bg rack "$WL" node --name 'n[001-064]' --listen "$NET.21:0" --demand 3.1kW; rack=$!; all_answer
within 30 settings_are '> 690000' || unfit "the nodes do not have their watts"
wl ramp set 60kW/min >/dev/null || unfit "the ramp is not enforced"
kill -STOP "$rack"; within 10 status_is '.answering == 192' || unfit "the nodes are not silent"
case ${HOW:-} in move) leave=(enclave create spare) ;; revoke) leave=(node revoke-key) ;; *) leave=(node remove) ;; esac
[[ ${CONTROL:-} ]] || wl "${leave[@]}" 'n[001-064]' --no-wait || unfit "the change is not saved"
sleep 5; wl cap set 550kW >/dev/null || unfit "the lowering is not enforced"
throughout 15 settings_are '<= 550000' || unfit "the cap does not hold"
wl cap set 700kW --no-wait >/dev/null || unfit "the raise is not saved"
throughout 2 settings_are '<= 580000' && exit 0
sleep 0.3; echo "just after the raise the settings are $(sum) W, and were at most 550000 W for 15 s before it"; exit 1
