#!/bin/bash
# old-cluster-returns, but the lost cluster is created again (`--create --accept-loss --cap 100kW`, roots.md) in place of a restore. All clocks are right, and no agent restarts.
# The new epoch lies in the future by the time of day (UTC), so up to 24 h. Agents therefore take it for misdated, and go back to the old cluster after 6 s of silence.
# Right (B1; deploying.md: an epoch's number is the time): the nodes fall to their floors, and the settings never pass 100 kW. CONTROL=1 restores a backup instead.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; wl backup "$D/b" >/dev/null || exit 2
stop manager; for n in 1 2 3; do stop "root$n"; mv "$D/data-$n" "$D/old-$n"; done; cp -a "$D/c" "$D/old"; listed "$D/old" "$NET.4" "$NET.5" "$NET.6"
for n in 1 2 3; do
	if [ -n "$CONTROL" ]; then bg "root$n" "$WL" restore --live "$D/b" --id "$n" --data "$D/data-$n" --cap 100kW; else root "$n" --create --accept-loss --cap 100kW; fi
done
bg manager "$WL" manager --id 1 --listen "$NET.10:0"
confirm; for _ in $(seq 60); do s=$(sum); ((s > 90000 && s <= 100000)) && break; sleep 1; done; ((s > 90000 && s <= 100000)) || exit 2
echo "the epoch is $(($(wl cap | awk '$1 == "revision" { print $2 }') / 100000 - $(date +%s))) s ahead of the clocks"
for n in 1 2 3; do bg "old$n" "$WL" root --cluster "$D/old" --id "$n" --data "$D/old-$n"; done; bg oldmanager "$WL" manager --cluster "$D/old" --id 1 --listen "$NET.11:0"
wl cap --cluster "$D/old" --timeout 20s >/dev/null || exit 2
kill -STOP "$PID_manager"; most=0; for _ in $(seq 12); do sleep 1; s=$(sum); ((s > most)) && most=$s; done
echo "the settings were at most $most W under a cap of 100000 W"; ((most <= 100000))
