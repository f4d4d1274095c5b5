#!/bin/bash
# Sixteen stuck devices are on trial while their job idles. The cap is lowered to where their range has no room, so that change waits. Their floors are then raised, which waits too.
# Right (C8): the cap of 100kW is not called enforced, as nothing has changed. CONTROL=1 leaves the floors as they are.
# Wrong: a trial's range is counted from the floor that waits, and added to the one that is reserved. So 100kW is "enforced" while the devices are set to 107kW.
# shellcheck source=/dev/null disable=SC2034
source "$(dirname "$0")/../lib/lib.sh"
printf '0,3.1kW\n12,1.2kW\n300,1.2kW\n' >"$D/trace"
CAP=130kW; roots --device inband; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[17-64]'
bg stuck "$WL" node --name 'n[01-16]' --listen "$NET.21:0" --trace "$D/trace"
sleep 4; wl device hold 'n[01-16]' 3.1kW; sleep 20
wl status | grep -q devices_on_trial && wl cap set 100kW --no-wait || exit 2
[ -n "${CONTROL:-}" ] || wl floor set 'n[01-16]' 2kW --no-wait || exit 2
sleep 6; wl status; standing=$(wl status --json | jq -r .standing) watts=$(sum)
echo "the devices are set to $watts W, and the cap is $standing"
[ "$standing" != enforced ] || ((watts <= 100000))
