#!/bin/bash
# As idle-spell-pardons-stuck-devices, but the 16 stuck nodes are taken out with `node remove` while their job idles. They stay powered, and it goes on. HOW=silent also stops their agents then.
# Right (device.md: "the rest stays reserved until it is seen to hold the node there"): the cap of 160kW still holds then. CONTROL=1 removes nothing.
# Wrong: a removed machine's record has its overdraw, and not its trial, so the others get those watts, and 190kW is drawn under an "enforced" cap.
# shellcheck source=/dev/null disable=SC2034,SC2154
NODES='n[01-80]'; . "$(dirname "$0")/../lib/lib.sh"
printf '0,3.1kW\n14,1.2kW\n42,3.1kW\n300,3.1kW\n' >"$D/trace"
CAP=160kW roots --device bmc; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[17-80]'
bg stuck "$WL" node --name 'n[01-16]' --listen "$NET.21:0" --trace "$D/trace"; sleep 27 & idle=$!; sleep 42.3 & again=$!
sleep 6; wl device hold 'n[01-16]' 3.1kW; sleep 7; wl status | grep -q devices_departing || exit 2
wait $idle; [ -n "${CONTROL:-}" ] || wl node remove 'n[01-16]' || exit 2
[ "${HOW:-}" != silent ] || kill -STOP "$PID_stuck"
wait $again; most=0
for _ in $(seq 12); do s=$(sum); ((s > most)) && most=$s; echo "$s W drawn; the cap is $(wl status --json | jq -r .standing)"; sleep 0.5; done; ((most <= 160000))
