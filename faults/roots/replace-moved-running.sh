#!/bin/bash
# Root 3 is to move. The cluster file gets its new address, as roots.md says, but the old machine's unit is still running, and
# the leader counts it as a follower. `root replace --id 3` looks only at the new address, and says to start it. Two machines then run
# under one id: the new one never joins, and blames roots 1 and 2.
# Right: "root 3 is running; stop it first". CONTROL=1 stops the old root first, and the new one joins.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; listed "$D/c" "$NET.1" "$NET.2" "$NET.4"; [ -n "$CONTROL" ] && stop root3; sleep 2
wl status | grep '^roots'; wl root replace --id 3 --data "$D/data-new" || exit 0
bg new3 "$WL" root --id 3 --data "$D/data-new" --mark "$D/mark-new"; sleep 5
wl root list >"$D/list"; cat "$D/list"; grep -qE '^3 .*(follower|leader)' "$D/list"
