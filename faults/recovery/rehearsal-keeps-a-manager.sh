#!/bin/bash
# Root 1 is exchanged for root 4, and a restore is rehearsed on the retired machine and two others. Meanwhile the live manager's machine is installed again:
# it has its first cluster file, which lists two of today's roots, and no cache. The rehearsal then ends, and the manager is restarted.
# Right (B5): the nodes are above their floors again. CONTROL=1 rehearses on three machines that never were roots.
# Wrong: one answer of the rehearsal put its epoch in the manager's cache. It follows the live roots no more, even after restarts, and all nodes stay at their floors.
source "$(dirname "$0")/../lib/lib.sh"
manager() { CACHE_DIRECTORY=$D/managers-cache bg manager "$WL" manager --id 1 --listen "$NET.10:0"; }
CAP=190kW roots; manager; CACHE_DIRECTORY=$D/agents-cache agent "$NODES"; sleep 3; cd "$D" || exit 2; copy admin
wl root add "$NET.4" --cluster admin >/dev/null 2>&1 || exit 2; root 4 --cluster admin; sleep 4
wl root remove 1 --cluster admin >/dev/null 2>&1 && wl backup b && wl cap set 120kW || exit 2; sleep 3
cp -a admin drill; rm -f drill/roots/mark-*; listed drill "$NET.$([ -n "$CONTROL" ] && echo 31 || echo 1)" "$NET.32" "$NET.33"
for n in 1 2 3; do bg drill$n "$WL" restore --live b --cluster drill --id $n --data "drill-$n" --cap 190kW; done; confirm --cluster drill
for _ in {1..10}; do # until the retired machine leads the rehearsal
	n=$(WATTLEASE_CLUSTER=drill leader); [ "$n" != 1 ] || break
	[ -z "$n" ] || { stop "drill$n"; bg "drill$n" "$WL" root --cluster drill --id "$n" --data "drill-$n"; }; sleep 2
done; [ "$n" = 1 ] || exit 2
stop manager; rm -r managers-cache; manager; sleep 8; echo "during the rehearsal: $(sum) W"
for n in 1 2 3; do stop drill$n; done; stop manager; manager; sleep 12
try status; tail -5 manager.log; after=$(sum); echo "after the rehearsal and a restart: settings of $after W; the floors are 76800 W"
((after > 110000 && after <= 120000))
