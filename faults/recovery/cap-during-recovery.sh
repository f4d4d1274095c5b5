#!/bin/bash
# 64 of 128 nodes are removed but still powered, so the floors take 153.6kW. `cap set 100kW` and `restore --cap 100kW` are refused.
# The refusal says to restore with no cap and set it then. In the recovery's first 16 s the same `cap set` is saved, and becomes the
# feed, although those agents have been heard. Right: it is refused. CONTROL=1 waits for the recovery to end, and it is.
NODES='n[001-128]'; . "$(dirname "$0")/../lib/lib.sh"
CAP=300kW; up; wl node remove 'n[065-128]' >/dev/null 2>&1; try cap set 100kW; wl backup "$D/b" >/dev/null
for n in 1 2 3; do stop root$n; mv "$D/data-$n" "$D/data-$n.lost"; done; try restore "$D/b" --dry-run --cap 100kW
for n in 1 2 3; do bg root$n "$WL" restore --live "$D/b" --id $n --data "$D/data-$n"; done; confirm; sleep 9; [ -n "$CONTROL" ] && sleep 20
wl cap set 100kW --no-wait; code=$?; echo "[exit $code]"; sleep 15
wl status | grep -E '^(cap|feed|floors)'; echo "settings of $(sum) W"; ((code == 1))
