#!/bin/bash
# A site goes from three roots to five by a restore, and then loses two of the first three.
# Right: the longer list alone changes no voters: the new roots are kept out, and two of the old ones are still a majority.
# After the restore all five take part, the lowered cap stands, and any three go on.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; wl cap set 150kW && wl backup "$D/backup" || exit 2
for n in 1 2 3; do stop root$n; done
listed "$D/c" "$NET".{1..5}
root 1; root 2; wl cap set 150kW --no-wait --timeout 30s || exit 1
root 4; root 5; sleep 5; try root list; [ "$(wl root list | grep -cE '^[45] .* (foreign|recovering) .* lists 5 roots')" = 2 ] || exit 1
stop root2; wl cap set 150kW --no-wait --timeout 5s; [[ $? = [34] ]] || exit 1 # three of the five are up
for n in 1 4 5; do stop root$n; done; rm -r "$D"/data-[45]
for n in 1 2 3; do mv "$D/data-$n" "$D/data-$n.lost"; done
for n in {1..5}; do bg "restore$n" timeout 60 "$WL" restore --live "$D/backup" --id "$n" --data "$D/data-$n" --cap 150kW --exit; done
for n in {1..5}; do v=PID_restore$n; wait "${!v}" || { cat "$D/restore$n.log"; exit 1; }; done
for n in {1..5}; do root "$n"; done
confirm; stop manager; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; stop agent; agent "$NODES"
sleep 5 # until then the settings may be the old cluster's leases, which say nothing of the new one
for _ in $(seq 40); do s=$(sum); ((s > 140000)) && break; sleep 1; done; ((s > 140000 && s <= 150000)) || exit 1
try root list; try status; [ "$(wl root list | grep -cE 'leader|follower')" = 5 ] || exit 1
stop root1; stop root2; wl cap set 140kW || exit 1
sleep 5; s=$(sum); echo "settings of $s W"; ((s > 130000 && s <= 140000))
