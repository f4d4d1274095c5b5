#!/bin/bash
# While the roots are down for a restore, whole copies of eight machines start at another address. The originals run throughout, and answer any probe.
# The restored leader hears some copies first. It tells the originals to take new IDs, which an agent that has had a grant never does, and ignores them for good.
# Right (B1, C24): both machines' floors are reserved, and `status` names them. CONTROL=1: the copies start once the recovery is over.
. "$(dirname "$0")/../lib/lib.sh"
copies() { WATTLEASE_DEVICES=$D/copies bg copies "$WL" node --name 'n[01-08]' --listen "$NET.21:0" --demand 2.5kW; }
CAP=120kW; up; cp -a "$D/dev" "$D/copies"; wl backup "$D/b" >/dev/null || exit 2
for n in 1 2 3; do stop "root$n"; mv "$D/data-$n" "$D/lost-$n"; done
[ -n "$CONTROL" ] || copies
sleep "${DOWN:-1}"
for n in 1 2 3; do bg "root$n" "$WL" restore --live "$D/b" --id "$n" --data "$D/data-$n" --cap 120kW; done
confirm; sleep 25; [ -z "$CONTROL" ] || copies; sleep 20
inCopies=$(WATTLEASE_DEVICES=$D/copies wl device show 'n[01-08]' --json | python3 -c 'import json, sys; print(sum(d["setting_w"] for d in json.load(sys.stdin)))')
wl status | grep -E '^(cap|floors|nodes|warning)'; s=$(($(sum) + inCopies)); echo "settings of $s W under a cap of 120000 W, $inCopies W of them in the copies"
((s > 110000)) || exit 2; ((s <= 120000))
