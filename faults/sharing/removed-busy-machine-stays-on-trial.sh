#!/bin/bash
# Sixteen devices were stuck, are mended, and are removed while on trial. Their job goes on, and the devices hold it at their floors.
# Right (device.md: reserved "until it is seen to hold the node there"): the others get that range. CONTROL=1 removes nothing.
# Wrong: 30kW stay set aside beside the floors, while `status` says that 19.2kW stays reserved.
# shellcheck source=/dev/null disable=SC2034
. "$(dirname "$0")/../lib/lib.sh"
printf '0,3.1kW\n14,1.2kW\n30,3.1kW\n400,3.1kW\n' >"$D/trace"
CAP=130kW; roots --device inband; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[17-64]'
bg stuck "$WL" node --name 'n[01-16]' --listen "$NET.21:0" --trace "$D/trace"
sleep 5; wl device hold 'n[01-16]' 3.1kW; sleep 10; wl device release 'n[01-16]'; sleep 10
[ -n "${CONTROL:-}" ] || wl node remove 'n[01-16]' || exit 2
sleep 35; try status; s=$(sum); echo "the settings are $s W, under a cap of 130000 W"; ((s > 125000))
