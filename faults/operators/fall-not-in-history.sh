#!/bin/bash
# One root is dead, and the leader's machine reboots, so every node falls to its floor until the dead one returns. This happens six times.
# Right: the history has each fall that happened. f1db4f7: only those after which the root that stayed up was elected. CONTROL=1 leaves the leader alone.
. "$(dirname "$0")/../lib/lib.sh"
CAP=150kW; up; falls=0
for _ in 1 2 3 4 5 6; do
	led=$(leader); [ "$led" ] || exit 2
	dead=$((led % 3 + 1)); stop root$dead; sleep 2
	[ "$CONTROL" ] || { stop root$led; rebooted; root $led; }
	sleep 12; (($(sum) > 64 * 1200)) || falls=$((falls + 1))
	root $dead; sleep 6
done
listed=$(wl history --json | python3 -c 'import json, sys; print(sum(e["action"] == "fall" for e in json.load(sys.stdin)))') || exit 2
echo "$falls falls, of which the history has $listed"
[ "$CONTROL" ] || ((falls)) || exit 2
((listed == falls))
