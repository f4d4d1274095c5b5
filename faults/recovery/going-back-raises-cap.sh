#!/bin/bash
# An upgrade from the last release ($FORMAT6) is followed by a lowering from 190kW to 120kW. The site then goes back, by the steps in deploying.md.
# Right: the release refuses the new data and leaves it untouched, and the lowering holds after the restore of its own backup.
NEW=$WL WL=$FORMAT6; . "$(dirname "$0")/../lib/lib.sh"
rest() { bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent "$NODES"; }
CAP=190kW; up; wl backup "$D/b" || exit 2
halt; WL=$NEW; for n in 1 2 3; do root $n; done; rest; sleep 3
wl cap set 120kW || exit 2
halt; WL=$FORMAT6; cp "$D/data-1/root.db" "$D/kept"
timeout 5 "$WL" root --id 1 --data "$D/data-1" 2>&1 | grep 'run a newer wattlease' && cmp "$D/data-1/root.db" "$D/kept" || exit 1
rm "$D"/c/roots/mark-*
for n in 1 2 3; do mv "$D/data-$n" "$D/data-$n.new"; bg root$n "$WL" restore "$D/b" --id $n --data "$D/data-$n" --cap 120kW; done; rest; confirm; sleep 22
wl status | grep -E '^(cap|warning)'; s=$(sum); echo "settings of $s W; the last saved cap is 120000 W"; ((s > 110000 && s <= 120000))
