#!/bin/bash
# The faults are those of rehearsal-keeps-a-manager, but the live roots are paused for the manager's first 8 s, so it reaches only the rehearsal.
# Right (B5): once that has ended, the nodes are above their floors again. CONTROL=1 rehearses on three machines that never were roots.
# Wrong: the manager keeps the rehearsal's epoch until its cache is emptied, and all nodes stay at their floors.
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
stop manager; rm -r managers-cache; live=("$PID_root2" "$PID_root3" "$PID_root4"); kill -STOP "${live[@]}"; manager; sleep 8; kill -CONT "${live[@]}"; echo "during the rehearsal: $(sum) W"
for n in 1 2 3; do stop drill$n; done; stop manager; manager; sleep 12
try status; tail -5 manager.log; after=$(sum); echo "after the rehearsal and a restart: settings of $after W; the floors are 76800 W"
((after > 110000 && after <= 120000))
