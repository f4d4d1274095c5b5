#!/bin/bash
# A cluster with a cap of 190 kW is lost, and restored with 100 kW. The old roots and their manager come back elsewhere. The new manager is paused, and the agents restart.
# Right: the settings never pass 100 kW. Wrong: a restarted agent knows no epoch, so it follows the old cluster, and its cap. CONTROL=1 restarts no agent.
. "$(dirname "$0")/../lib/lib.sh"
nodes() { bg agent "$WL" node --name "$NODES" --listen "$NET.20:7401" --demand 2.5kW; }
CAP=190kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; nodes; sleep 3; wl backup "$D/b" >/dev/null || exit 2
stop manager; for n in 1 2 3; do stop root$n; mv "$D/data-$n" "$D/old-$n"; done; cp -a "$D/c" "$D/old"; listed "$D/old" "$NET.4" "$NET.5" "$NET.6"
for n in 1 2 3; do bg root$n "$WL" restore --live "$D/b" --id $n --data "$D/data-$n" --cap 100kW; done; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
confirm; for _ in $(seq 60); do s=$(sum); ((s > 90000 && s <= 100000)) && break; sleep 1; done; ((s > 90000 && s <= 100000)) || exit 2
for n in 1 2 3; do bg old$n "$WL" root --cluster "$D/old" --id $n --data "$D/old-$n"; done; bg oldmanager "$WL" manager --cluster "$D/old" --id 1 --listen "$NET.11:0"
wl cap --cluster "$D/old" --timeout 20s || exit 2
kill -STOP "$PID_manager"; [ -n "$CONTROL" ] || { stop agent; sleep 4; nodes; }
most=0; for _ in $(seq 12); do sleep 1; s=$(sum); ((s > most)) && most=$s; done
echo "the settings were at most $most W"; ((most <= 100000))
