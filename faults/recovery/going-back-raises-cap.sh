#!/bin/bash
# An upgrade from 0.1.0 is followed by a lowering from 190kW to 120kW. The site then goes back, by the steps in deploying.md.
# Right: the lowering holds. 0.1.0 would lease the cap of the backup from before the upgrade at once.
. "$(dirname "$0")/../lib/lib.sh"
rest() { bg manager "$1" manager --id 1 --listen "$NET.10:0"; bg agent "$1" node --name "$NODES" --listen "$NET.20:0"; }
"$OLD" init "$D/c" --nodes "$NODES" --cap 190kW --roots "$NET.1,$NET.2,$NET.3" >/dev/null
for n in 1 2 3; do bg root$n "$OLD" root --id $n --data "$D/data-$n" --create; done; rest "$OLD"; sleep 4
halt; for n in 1 2 3; do root $n; done; rest "$WL"; sleep 3
wl cap set 120kW || exit 2
halt; rm "$D"/c/roots/mark-*
sed -i 's/^cap:.*/cap: 120kW/' "$D/c/cluster.yaml"; rm -f "$D/c/roots/created"
for n in 1 2 3; do mv "$D/data-$n" "$D/data-$n.lost"; bg root$n "$OLD" root --id $n --data "$D/data-$n" --create; done; rest "$OLD"; sleep 8
"$OLD" status | grep -E '^(cap|warning)'; s=$(sum); echo "settings of $s W; the last saved cap is 120000 W"; ((s > 110000 && s <= 120000))
