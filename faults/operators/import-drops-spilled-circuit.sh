#!/bin/bash
# A sheet has a last column for notes, and a row's nodes are typed as rack1,rack2 with no quotes. The same slip with nodes' names is refused.
# Right: the file is refused, or the row gets both racks. Wrong: rack2 is taken for a note, the import is "enforced", and the row draws 320 kW on a breaker of 250.
# CONTROL=1 makes the same slip with the nodes' names.
export NODES='n[001-128]' CAP=390kW
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
up; wl cap >/dev/null || exit 2
members=rack1,rack2; [ "$CONTROL" ] && members='n[001-064],n[065-128]'
printf '%s\n' 'name,limit (kW),nodes,notes' 'rack1,178,n[001-064],east' 'rack2,178,n[065-128],west' "row1,250,$members" | tee "$D/hall.csv"
wl circuit import "$D/hall.csv"; code=$?
[ $code = 2 ] && exit 0
[ $code = 0 ] || exit 2
sleep 3; try circuit list
settings=$(sum); echo "the two racks' settings come to $settings W, and the row's limit is 250000 W"
((settings <= 250000))
