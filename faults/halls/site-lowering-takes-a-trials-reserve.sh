#!/bin/bash
# As lowering-takes-a-trials-reserve, at a site. Sixteen stuck devices of a hall are on trial while their job idles. The site's cap is lowered to where they have no room.
# Right (a limit with no room for a trial is not called enforced): the devices fit the site's cap if it was called enforced. CONTROL=1 lowers it to where they have room.
# Wrong: the hall does not tell its site of that range, so 170kW is "enforced" while the devices are set to 187kW.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/sitelib.sh"
printf '0,3.1kW\n18,1.2kW\n300,1.2kW\n' >"$D/trace"; cap=170; [ -z "${CONTROL:-}" ] || cap=200
site 300kW; cluster a 1 --device inband; cluster b 2 --device inband; sleep 2; admit a 80kW; admit b 80kW; stop aagent
bg stuck "$WL" node --cluster "$D/a" --name 'a[01-16]' --listen "$NET.15:0" --trace "$D/trace"
bg rest "$WL" node --cluster "$D/a" --name 'a[17-64]' --listen "$NET.15:0" --demand 3kW
sleep 8; wl device hold 'a[01-16]' 3.1kW; sleep 7; at a status | grep -q devices_departing || exit 2
sleep 14; at site cap set ${cap}kW --no-wait; sleep 6; at site status; at a status
standing=$(at site status --json | jq -r .standing); echo "the devices are set to $(kw '')kW, and a cap of ${cap}kW is $standing"
[ "$standing" != enforced ] || (($(kw '') <= cap))
