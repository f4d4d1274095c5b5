#!/bin/bash
# A hall leaves with 8 watched nodes, and is restored while 32 others hang. The 8 are capped, and then the 32 return with their usual floors.
# Right (halls.md): the site reserves that hall's base, and lends the rest. CONTROL=1 lets them return before the 8 are capped.
# Wrong: the hall's last word has the recovery's guesses for the hung nodes, so the site reserves 137.6kW for good, and warns of floors that do not exist.
# shellcheck source=/dev/null disable=SC2154
source "$(dirname "$0")/../lib/sitelib.sh"
agents() { bg "$1" "$WL" node --cluster "$D/east" --name "$2" --listen "$NET.15:$3" --demand 3kW; }
site 300kW; cluster east 1; cluster west 2; sleep 3; admit east 100kW; admit west 100kW
stop eastagent; agents rack 'east[01-32]' 7401; agents rest 'east[33-64]' 7402; sleep 6
at east node set 'east[57-64]' --mode watch; sleep 2; at east site leave --wait 5s || exit 2; sleep 2
at east backup "$D/backup" || exit 2
kill -STOP "$PID_rack"; restore east "$D/backup" 100kW; at east confirm --yes || exit 2
[ -z "${CONTROL:-}" ] || kill -CONT "$PID_rack"
sleep 25; at east node set 'east[57-64]' --mode simulate || exit 2; sleep 3; kill -CONT "$PID_rack"
(reach east 100 30) || exit 2
reach west 190 15
