#!/bin/bash
# As idle-spell-pardons-stuck-devices, but while the job of the 16 stuck devices idles, the floors of the sound nodes are raised to 2.2kW. HOW=revoke revokes the stuck nodes' keys instead.
# Right (promises.md: "the rest stays reserved until it is seen to hold the node there"): the floors are refused or wait, and 130kW holds when the job goes on. CONTROL=1 asks for nothing.
# Wrong: only the manager reserves a trial's range. The floors take it, so 155kW is drawn for good. After a revocation it is 160kW, under an "enforced" cap.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
printf '0,3.1kW\n20,1.2kW\n42,3.1kW\n300,3.1kW\n' >"$D/trace"
CAP=130kW roots --device "${DEVICE:-bmc}"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[17-64]'
bg stuck "$WL" node --name 'n[01-16]' --listen "$NET.21:0" --trace "$D/trace"; sleep 33 & idle=$!; sleep 50 & again=$!
sleep 6; wl device hold 'n[01-16]' 3.1kW; sleep 9; wl status | grep -q devices_departing && (($(sum) <= 130000)) || exit 2
wait $idle
if [[ -n ${CONTROL:-} ]]; then :; elif [[ ${HOW:-} = revoke ]]; then try node revoke-key 'n[01-16]' --wait 6s; else try floor set 'n[17-64]' 2.2kW --wait 6s; fi
wait $again; watts=$(sum); wl status; echo "8 s after the job went on, $watts W is drawn"; ((watts <= 130000))
