#!/bin/bash
# The roots move to three other machines while the first are serviced, and later move back. Each time all machines get the new cluster.yaml, as the manual says.
# The manager and the agents restart once after each move.
# Right (S16, B5): "editing the roots in a machine's cluster file clears" its cache, so they follow the roots that their file lists. CONTROL=1 moves on to a third set of machines.
# Wrong: the first file's cache comes back. It lists only machines that are no roots any more, so all nodes stay at their floors although every file is right.
source "$(dirname "$0")/../lib/lib.sh"
start() { bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent "$NODES"; }
admin() { CACHE_DIRECTORY=$D/admins-cache wl "$@" --cluster "$D/admin"; }
add() { admin root add "$NET.$2" >/dev/null 2>&1 || exit 2; rm -rf "$D/data-$1" "$D/admin/roots/mark-$1"; root "$1" --cluster "$D/admin"; sleep 4; }
remove() { local pid=PID_root$1; admin root remove "$1" >/dev/null || exit 2; wait "${!pid}"; }
move() { # root 4 stands in meanwhile, so that the others keep their numbers
	add 4 "$1"; remove 1; add 1 "$2"; remove 2; add 2 "$3"; cp "$D/admin/cluster.yaml" "$D/c"; remove 3; add 3 "$4"; remove 4
	cp "$D/admin/cluster.yaml" "$D/c"; sleep 2; stop manager; stop agent; start; sleep 10
	grep -A4 '^roots' "$D/c/cluster.yaml"; echo "settings of $(sum) W; the floors are 76800 W"
}
CAP=150kW roots; copy admin; start; sleep 3
move 44 41 42 43; (($(sum) > 145000)) || exit 2
if [ -n "$CONTROL" ]; then move 54 51 52 53; else move 54 1 2 3; fi
admin status; (($(sum) > 145000))
