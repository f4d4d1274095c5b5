#!/bin/bash
# An upgrade from 0.1.0 is followed by a lowering from 190kW to 120kW. The site then goes back, by the steps in deploying.md and
# the changelog: restore the backup from before the upgrade with 0.1.0, delete the marks, restart managers and agents. 0.1.0 would lease the old cap at once.
# Right: the manual's steps keep the lowering, by setting the cap before any manager starts. CONTROL=1 lowers before the backup.
. "$(dirname "$0")/lib.sh"
rest() { bg manager "$1" manager --id 1 --listen "$NET.10:0"; bg agent "$1" node --name "$NODES" --listen "$NET.20:0"; }
"$OLD" init "$D/c" --nodes "$NODES" --cap 190kW --roots "$NET.1,$NET.2,$NET.3" >/dev/null
for n in 1 2 3; do bg root$n "$OLD" root --id $n --data "$D/data-$n" --create; done; rest "$OLD"; sleep 4
[ -n "$CONTROL" ] && "$OLD" cap set 120kW; "$OLD" backup "$D/b" || exit 2
halt; for n in 1 2 3; do root $n; done; rest "$WL"; sleep 3
wl cap set 120kW || exit 2
halt; rm "$D"/c/roots/mark-*
for n in 1 2 3; do mv "$D/data-$n" "$D/data-$n.lost"; bg root$n "$OLD" restore "$D/b" --id $n --data "$D/data-$n"; done
"$OLD" cap set 120kW --timeout 20s --no-wait || exit 2; rest "$OLD"; sleep 8
"$OLD" status | grep -E '^(cap|warning)'; s=$(sum); echo "settings of $s W; the last saved cap is 120000 W"; ((s <= 120000))
