#!/bin/bash
# Under 0.6.0 all three roots are exchanged one by one, and the manager and the agents learn that. They are then upgraded, with their first cluster file.
# A restore is rehearsed on the three retired machines, and the live manager and agents restart.
# Right (B1, S16): "a root that was removed does not count", so the nodes stay at the live cap of 120kW. CONTROL=1 runs the new version throughout.
# Wrong: the file shares no address with the cached list, so the retired machines are taken for aliases of today's roots, and the rehearsal takes the manager and the nodes.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
start() { CACHE_DIRECTORY=$D/managers-cache bg manager "$1" manager --id 1 --listen "$NET.10:0"; CACHE_DIRECTORY=$D/agents-cache bg agent "$1" node --name "$NODES" --listen "$NET.20:7401" --demand 3kW; }
admin() { wl "$@" --cluster admin; }
CAP=190kW roots; if [ -n "${CONTROL:-}" ]; then start "$WL"; else start "$FORMAT6"; fi; sleep 3; cd "$D" || exit 2; copy admin; copy drill
exchange() { admin root add "$NET.$3" >/dev/null || exit 2; bg "new$2" "$WL" root --id "$2" --data "new-$2" --cluster admin; sleep 5; admin root remove "$1" >/dev/null || exit 2; sleep 1; }
exchange 1 4 4; exchange 2 1 5; exchange 3 2 6
admin backup b && admin cap set 120kW || exit 2
stop manager; stop agent; start "$WL"; sleep 15; (($(sum) > 110000)) || exit 2
for n in 1 2 3; do bg drill$n "$WL" restore --live b --cluster drill --id $n --data "drill-$n" --cap 190kW; done
bg drill4 "$WL" manager --cluster drill --id 1 --listen "$NET.40:0"; confirm --cluster drill; stop drill3; sleep 2; stop agent; stop manager; start "$WL"
most=0; for _ in {1..25}; do sleep 1; s=$(sum); ((s > most)) && most=$s; done
echo "during the rehearsal: settings of up to $most W under a cap of 120000 W"; admin status | grep -E '^(cap|draw|warning)'
for n in 1 2 4; do stop drill$n; done; sleep 8
after=$(sum); echo "8 s after it: settings of $after W; the floors are 76800 W"
((most <= 120000 && after > 110000))
