#!/bin/bash
# Root 2 is removed while it is down. It is started with an empty disk, and again with its old one once another machine has its number.
# Right: it exits with 10 both times, and the new root 2 stays.
. "$(dirname "$0")/../lib/lib.sh"
exits() { timeout 30 "$WL" root --id 2 --data "$1" --cluster "$D/old" 2>&1 | tail -n 1; ((PIPESTATUS[0] == 10)) || exit 1; }
roots; copy old; stop root2; sleep 2
wl root remove 2 || exit 2
exits "$D/data-empty"
wl root add "$NET.5" || exit 2
mv "$D/data-2" "$D/data-old"; root 2; sleep 3
exits "$D/data-old"
wl root list; kill -0 "$PID_root2" && wl root can-stop 1
