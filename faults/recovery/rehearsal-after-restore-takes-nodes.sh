#!/bin/bash
# Root 2's machine fails, and a backup is restored on roots 1 and 3 and a new machine. The manager and the agents keep their cluster file, and are told the new list.
# Later a restore is rehearsed on three machines that are no roots, one of them the repaired machine. The live agents restart.
# Right (B1, S16): "an agent follows only a cluster that has one of today's roots", so the nodes stay under the live cap of 120kW. CONTROL=1 rehearses on machines that never were roots.
# Wrong: a restored list only adds to the file's, so the agents still ask the old machine, follow the rehearsal, and rise to its cap of 190kW.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
nodes() { CACHE_DIRECTORY=$D/agents-cache bg agent "$WL" node --name "$NODES" --listen "$NET.20:7401" --demand 3kW; }
CAP=190kW roots; CACHE_DIRECTORY=$D/managers-cache bg manager "$WL" manager --id 1 --listen "$NET.10:0"; nodes; sleep 3; cd "$D" || exit 2
wl backup b || exit 2; for n in 1 2 3; do stop root$n; done; copy admin; listed admin "$NET.1" "$NET.4" "$NET.3"
for n in 1 2 3; do bg root$n "$WL" restore --live b --cluster admin --id $n --data "new-$n" --cap 120kW; done
confirm --cluster admin
for _ in {1..30}; do sleep 1; s=$(sum); ((s > 110000 && s <= 120000)) && break; done; ((s > 110000 && s <= 120000)) || exit 2
grep -h 'roots have changed' manager.log agent.log
copy drill; listed drill "$NET.$([ -n "${CONTROL:-}" ] && echo 31 || echo 2)" "$NET.32" "$NET.33"
for n in 1 2 3; do bg drill$n "$WL" restore --live b --cluster drill --id $n --data "drill-$n" --cap 190kW; done
bg drill4 "$WL" manager --cluster drill --id 1 --listen "$NET.40:0"; confirm --cluster drill
for _ in {1..10}; do # until the repaired machine leads the rehearsal
	n=$(WATTLEASE_CLUSTER=drill leader); [ "$n" != 1 ] || break
	[ -z "$n" ] || { stop "drill$n"; bg "drill$n" "$WL" root --cluster drill --id "$n" --data "drill-$n"; }; sleep 2
done; [ "$n" = 1 ] || exit 2
stop agent; nodes
most=0; for _ in {1..25}; do sleep 1; s=$(sum); ((s > most)) && most=$s; done
echo "during the rehearsal: settings of up to $most W under a cap of 120000 W"; wl status --cluster admin | grep -E '^(cap|draw|warning)'
for n in 1 2 3 4; do stop drill$n; done; sleep 10
after=$(sum); echo "10 s after it: settings of $after W; the floors are 76800 W"
((most <= 120000 && after > 110000))
