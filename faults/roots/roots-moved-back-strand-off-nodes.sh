#!/bin/bash
# The roots move to three other machines while the first are serviced, and later move back. Each time all machines get the new cluster.yaml, as the manual says.
# The nodes run through the first move with no restart, as none is needed, and are powered down during the second.
# Right (S16, B5): when they start again they follow the roots that their file lists. CONTROL=1 moves on to a third set of machines.
# Wrong: their cache lists only machines that are no roots any more, so they stay at their floors although every file is right.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
nodes() { CACHE_DIRECTORY=$D/agents-cache bg agent "$WL" node --name "$NODES" --listen "$NET.20:7401" --demand 2.5kW; }
admin() { CACHE_DIRECTORY=$D/admins-cache wl "$@" --cluster "$D/admin"; }
add() { admin root add "$NET.$2" >/dev/null 2>&1 || exit 2; rm -rf "$D/data-$1" "$D/admin/roots/mark-$1"; root "$1" --cluster "$D/admin"; sleep 4; }
remove() { local pid=PID_root$1; admin root remove "$1" --timeout 30s >/dev/null || exit 2; wait "${!pid}"; }
move() { # root 4 stands in meanwhile, so that the others keep their numbers
	add 4 "$1"; remove 1; add 1 "$2"; remove 2; add 2 "$3"; cp "$D/admin/cluster.yaml" "$D/c"; remove 3; add 3 "$4"; remove 4
	cp "$D/admin/cluster.yaml" "$D/c"; sleep 2
}
CAP=150kW roots; copy admin; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; nodes; sleep 3
move 44 41 42 43; (($(sum) > 145000)) || exit 2
stop agent
if [ -n "${CONTROL:-}" ]; then move 54 51 52 53; else move 54 1 2 3; fi
nodes; sleep 15; admin status; s=$(sum); echo "settings of $s W; the floors are 76800 W"; ((s > 145000))
