#!/bin/bash
# A rack is off, and its floors no longer fit the cap. A resume script is run with the rack's name, which stands for its nodes in any hostlist.
# Right: `slurm on` fails, so nothing is powered. Wrong: it exits 0 with no word and no floor reserved, and the booted rack takes the settings to 153.6 kW under a cap of 120.
# CONTROL=1 names the nodes.
export NODES='n[001-128]'
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[001-064]'; sleep 3
{ wl circuit add rack2 'n[065-128]' 178kW && wl node off rack2 && wl cap set 120kW; } >/dev/null || exit 2
list=rack2; [ "$CONTROL" ] && list='n[065-128]'
wl slurm on "$list" || exit 0
echo "slurm on $list succeeded, and $(wl node list --state off --json | jq length) nodes are still off"
agent 'n[065-128]' 2; sleep 6; settings=$(sum); echo "the settings come to $settings W, under a cap of 120000 W"
((settings <= 120000))
