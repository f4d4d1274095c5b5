#!/bin/bash
# A hall is restored on none of its roots, and joins again, as halls.md says.
# Right: it gets its loan back.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/sitelib.sh"
site 150kW; cluster east 1; admit east 100kW; (reach east 150) && at east backup "$D/b" || exit 2
stop eastmanager; stop eastagent; rm -r "$D/cache"; listed "$D/east" "$NET".{5,6,7}; restore east "$D/b" 190kW
bg manager "$WL" manager --cluster "$D/east" --id 1 --listen "$NET.14:0"
bg agent "$WL" node --cluster "$D/east" --name 'east[01-64]' --listen "$NET.15:0" --demand 3kW
at east confirm --yes --no-wait || exit 2; sleep 18; at east status; at site status
at site hall ticket east | at east site join - && reach east 150 20
