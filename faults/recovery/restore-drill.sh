#!/bin/bash
# A restore is rehearsed on spare machines (own roots in cluster.yaml, one manager) while production runs under a lowered cap.
# No agent lists the spare roots, but the backup has the agents' addresses.
# Right: production's nodes stay under production's cap, and have their watts once the drill is stopped.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; wl backup "$D/b" >/dev/null; try cap set 120kW
copy drill; listed "$D/drill" $NET.3{1,2,3}
for n in 1 2 3; do bg drill$n "$WL" restore --live "$D/b" --cluster "$D/drill" --id $n --data "$D/drill-$n" --cap 190kW; done
bg drill4 "$WL" manager --cluster "$D/drill" --id 1 --listen "$NET.40:0"
confirm --cluster "$D/drill"; sleep 8; echo "8 s into the drill: settings of $(sum) W; the floors are 76800 W"
most=0; for _ in $(seq 15); do sleep 1; s=$(sum); ((s > most)) && most=$s; done
echo "during the drill: settings of up to $most W under a cap of 120000 W"; wl status | grep -E '^(cap|draw|warning)'
for n in 1 2 3 4; do stop drill$n; done; sleep 25
after=$(sum); echo "25 s after the drill: settings of $after W; the floors are 76800 W"; wl status | grep -E '^(cap|draw|warning)'
stop manager; for n in 1 2 3; do stop root$n; done; for n in 1 2 3; do root $n; done; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
sleep 10; echo "after restarting production's roots and manager: $(sum) W"
stop agent; agent "$NODES"; sleep 5; echo "after restarting the agents: $(sum) W"
((most <= 120000 && after > 110000))
