#!/bin/bash
# A sheet's hostlist has a comma and no quotes, so its second half lands in the next column. That half also names one node that is no longer registered.
# The check for such spills then takes the cell for a remark, and the import exits 0 with 15 of the rack's registered nodes under no limit.
# Right: refused, as circuits.md says of "other registered nodes in a cell next to a circuit's own". CONTROL=1 names only registered nodes.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; cd "$D" || exit 2; last=65; [ -z "$CONTROL" ] || last=64
printf 'Name,Limit (kW),Nodes,Notes\nrack,50,n[01-16],n[50-%s]\n' $last >hall.csv
wl circuit import hall.csv || exit 0
wl circuit list; exit 1
