#!/bin/bash
# A live root's unit is started with the disk of a finished rehearsal. The manager and the agents then start, with no caches.
# Right (roots.md: the others ignore a foreign root): the nodes get their watts, and no cache has the rehearsal's epoch. CONTROL=1 keeps the root's own disk.
# Wrong: one disk's later epoch passes for a recovery.
source "$(dirname "$0")/../lib/lib.sh"
CAP=150kW roots; cd "$D" || exit 2; wl backup b || exit 2; copy drill; listed drill "$NET".3{1,2,3}
for n in 1 2 3; do bg drill$n "$WL" restore --live b --cluster drill --id $n --data "drill-$n" --cap 190kW; done; confirm --cluster drill
for n in 1 2 3; do stop drill$n; done
[ -n "${CONTROL:-}" ] || { stop root3; rm -r data-3; mv drill-3 data-3; root 3; }
CACHE_DIRECTORY=$D/fresh; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent "$NODES"
for _ in {1..20}; do sleep 1; s=$(sum); ((s > 145000)) && break; done
echo "settings of $s W; the floors are 76800 W"; ((s > 145000 && s <= 150000)) && ! cat fresh/roots-*
