#!/bin/bash
# As faults/recovery/old-cluster-returns.sh, but one root of three has a wall clock that is an hour fast during the restore, and leads first. The epoch is taken from its own clock,
# so it counts as misdated, and the replaced cluster takes the nodes back with its cap of 190kW.
# Right (promises.md allows a minority of wrong clocks): the settings never pass the restored 100kW. CONTROL=1: all clocks are right.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; wl backup "$D/b" >/dev/null || exit 2
stop manager; for n in 1 2 3; do stop root$n; mv "$D/data-$n" "$D/old-$n"; done; cp -a "$D/c" "$D/old"; listed "$D/old" "$NET.4" "$NET.5" "$NET.6"
by=3600; [ -z "${CONTROL:-}" ] || by=0
for _ in {1..60}; do # root 1 wins one election in three
	for n in 1 2 3; do bg root$n python3 "$(dirname "$0")/../lib/skew.py" $((n == 1 ? by : 0)) "$WL" restore --live "$D/b" --id $n --data "$D/data-$n" --cap 100kW; done
	wl token whoami --timeout 30s >/dev/null; [ "$(leader)" = 1 ] && break
	for n in 1 2 3; do stop root$n; rm -r "$D/data-$n"; done
done
[ -d "$D/data-1" ] || exit 2 # root 1 never led
bg manager "$WL" manager --id 1 --listen "$NET.10:0"
confirm; for _ in $(seq 60); do s=$(sum); ((s > 90000 && s <= 100000)) && break; sleep 1; done; ((s > 90000 && s <= 100000)) || exit 2
for n in 1 2 3; do bg old$n "$WL" root --cluster "$D/old" --id $n --data "$D/old-$n"; done; bg oldmanager "$WL" manager --cluster "$D/old" --id 1 --listen "$NET.11:0"
wl cap --cluster "$D/old" --timeout 20s || exit 2
kill -STOP "$PID_manager"; most=0; for _ in $(seq 12); do sleep 1; s=$(sum); ((s > most)) && most=$s; done
echo "the settings were at most $most W"; ((most <= 100000))
