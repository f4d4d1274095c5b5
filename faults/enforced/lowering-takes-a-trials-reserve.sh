#!/bin/bash
# As idle-spell-pardons-stuck-devices, but the cap is lowered to 90kW during the trial. The floors and the reserved ranges of the 16 stuck devices need 107kW.
# Right (C8; device.md: "the rest stays reserved"): that cap is not called enforced, just as higher floors wait. CONTROL=1 lowers it before the job idles.
# Wrong: it is "enforced", and the job then takes the machine to 107kW for good.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
printf '0,3.1kW\n18,1.2kW\n38,3.1kW\n300,3.1kW\n' >"$D/trace"
CAP=130kW roots --device inband; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[17-64]'
bg stuck "$WL" node --name 'n[01-16]' --listen "$NET.21:0" --trace "$D/trace"; sleep 29 & idle=$!; sleep 42 & again=$!
sleep 5; wl device hold 'n[01-16]' 3.1kW; sleep 5; wl status | grep -q devices_departing || exit 2
[ -n "${CONTROL:-}" ] || wait $idle
wl cap set 90kW --wait 6s; code=$?; wait $again; wl status; echo "cap set exited $code, and $(sum) W is drawn"; ((code == 5))
