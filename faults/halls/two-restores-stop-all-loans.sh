#!/bin/bash
# A hall leaves with watched nodes. Then it and its site are both restored, and confirmed.
# Right (halls.md): the site hears every hall, and lends to the other one again. CONTROL=1 restores the site alone.
# Wrong: the site tells the restored hall to say no more, and then waits for its word for ever, so the other hall stays at its base.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/sitelib.sh"
site 300kW; cluster east 1; cluster west 2; sleep 3; admit east 100kW; admit west 100kW
at east node set 'east[01-32]' --mode watch; sleep 2; at east site leave --wait 5s; sleep 2; reach west 190
at east backup "$D/east.backup" && at site backup "$D/site.backup" || exit 2
if [ -z "${CONTROL:-}" ]; then restore east "$D/east.backup" 100kW; at east confirm --yes --timeout 30s || exit 2; fi
restore site "$D/site.backup" 300kW; at site confirm --yes --timeout 30s
sleep 15; at site status; at east status; reach west 190 20
