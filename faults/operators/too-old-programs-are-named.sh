#!/bin/bash
# A manager and eight agents of 0.5.0 start in a cluster of this version, and a root of 0.5.0 starts on an empty disk.
# Right (deploying.md): none takes part, `status` names each and the way through 0.6.0, and the eight machines' floors stay reserved. Once upgraded, the agents are served.
. "$(dirname "$0")/../lib/lib.sh"
says() { wl status | grep -E "$1"; }
eight_have() { [ "$(wl device show 'n[01-08]' --json | jq "map(.setting_w) | all($1)")" = true ]; }
CAP=150kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[09-64]'
within 30 status_is '.answering == 56' || unfit "the new agents are not served"
bg old "$FORMAT5" manager --id 2 --listen "$NET.11:0"
within 20 says 'manager.2 runs a wattlease older than 0.6.0.*goes through 0.6.0' && status_is '[.managers[].id] == [1]' || exit 1
stop old; bg old "$FORMAT5" node --name 'n[01-08]' --listen "$NET.21:7401" --demand 2.5kW
within 20 says 'node n0[1-8] runs a wattlease older than 0.6.0' && throughout 5 eight_have '. == 1200' && status_is '.floors_w == 76800' && settings_are '<= 150000' || exit 1
stop old; bg new "$WL" node --name 'n[01-08]' --listen "$NET.21:7401" --demand 2.5kW
within 30 eight_have '. > 2000' && within 10 status_is '.floors_w == 76800' || exit 1
stop root3; rm -r "$D/data-3" "$D"/c/roots/mark-3*; WL=$FORMAT5 root 3
within 20 says 'root_other_version' && ! wl root can-stop 1
