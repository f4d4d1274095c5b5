#!/bin/bash
# A site removes a hall that has yet to hear that it has left. Its dead nodes hold watts above the base, they are registered as slower devices, and its manager restarts.
# Right: `node off` frees those nodes' watts. CONTROL=1 changes no device.
# Wrong: the manager gets no roster until the site has heard of the slower devices, and `node off` waits for that manager.
source "$(dirname "$0")/../lib/sitelib.sh"
site 190kW; cluster east 1 --reclaim-after never; admit east 120kW; (reach east 190) || exit 2
stop eastagent; sleep 1
at east site leave --no-wait && at site hall remove east --force || exit 2
[ -n "$CONTROL" ] || at east node set 'east[01-64]' --device bmc --no-wait || exit 2
stop eastmanager; bg eastmanager "$WL" manager --cluster "$D/east" --id 1 --listen "$NET.14:0"; sleep 8
at east node off 'east[01-64]' --timeout 20s --wait 20s || { at east status; exit 1; }
