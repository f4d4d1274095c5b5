#!/bin/bash
# A site goes from three roots to five by the steps in docs/roots.md, and then loses two of the first three.
# Right: a root refuses the longer list with its old data. After the restore all five take part, the lowered cap stands, and any three go on.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; wl cap set 150kW && wl backup "$D/backup" || exit 2
for n in 1 2 3; do stop root$n; done
listed "$D/c" "$NET".{1..5}
timeout 5 "$WL" root --id 1 --data "$D/data-1" 2>&1 | grep 'cluster of 3 roots' || exit 1
for n in 1 2 3; do mv "$D/data-$n" "$D/data-$n.lost"; done
for n in {1..5}; do bg "restore$n" timeout 60 "$WL" restore "$D/backup" --id "$n" --data "$D/data-$n" --cap 150kW --exit; done
for n in {1..5}; do v=PID_restore$n; wait "${!v}" || { cat "$D/restore$n.log"; exit 1; }; done
for n in {1..5}; do root "$n"; done
confirm; stop manager; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; stop agent; agent "$NODES"
sleep 5 # until then the settings may be the old cluster's leases, which say nothing of the new one
for _ in $(seq 40); do s=$(sum); ((s > 140000)) && break; sleep 1; done; ((s > 140000 && s <= 150000)) || exit 1
try root list; try status; [ "$(wl root list | grep -cE 'leader|follower')" = 5 ] || exit 1
stop root1; stop root2; wl cap set 140kW || exit 1
sleep 5; s=$(sum); echo "settings of $s W"; ((s > 130000 && s <= 140000))
