#!/bin/bash
# A site removes a hall that has yet to hear that it has left. Slower machines then take the names of dead nodes whose watts are held, and are registered so. The floors pass the base, and the manager restarts.
# Right: `node off` frees those nodes' watts. CONTROL=1 starts no other machines.
# Wrong: the manager gets no roster until the site has heard of the slower machines, and `node off` waits for that manager.
source "$(dirname "$0")/../lib/sitelib.sh"
site 190kW; cluster east 1 --reclaim-after never; admit east 80kW; (reach east 190) || exit 2
stop eastagent; sleep 1
at east site leave --no-wait && at site hall remove east --force || exit 2
if [ -z "$CONTROL" ]; then
	bg others "$WL" node --cluster "$D/east" --name 'east[01-64]' --listen "$NET.16:0" --devices "$D/other-devices" --device bmc; sleep 8
	at east status | grep floors_over_base || exit 2
	stop others; at east node set 'east[01-64]' --device bmc --no-wait || exit 2
fi
stop eastmanager; bg eastmanager "$WL" manager --cluster "$D/east" --id 1 --listen "$NET.14:0"; sleep 8
at east node off 'east[01-64]' --timeout 20s --wait 20s || { at east status; exit 1; }
