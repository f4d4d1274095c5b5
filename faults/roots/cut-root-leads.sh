#!/bin/bash
# Needs root. A follower is cut off while a job runs and ends, comes back, and is then elected. For up to 3 s it answers from its
# own record of the job, which has no energy: `job show` and `usage` lose the bill with no word of copying,
# which is also what makes a backup wait.
# Right: the bill that was shown before, or "still copying". CONTROL=1 leaves the cut out.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -n "$0"
NET=10.61.2; source "$(dirname "$0")/../lib/lib.sh"
bg far unshare -n sleep 200; sleep 0.3; far=(nsenter -t "$PID_far" -n)
ip link set lo up; ip link add near type veth peer name far netns "$PID_far"; ip link set near up
for a in 1 2 10 20; do ip addr add "$NET.$a/24" dev near; done
"${far[@]}" sh -c "ip link set lo up; ip link set far up; ip addr add $NET.3/24 dev far"
root() { local n=$1 at=(); shift; [ "$n" = 3 ] && at=("${far[@]}"); bg "root$n" "${at[@]}" "$WL" root --id "$n" --data "$D/data-$n" "$@"; }
up
energy() { wl usage --json | python3 -c 'import json, sys; u = json.load(sys.stdin); print("copying" if u.get("copying") else u["rows"][0]["energy_j"])'; }

drop() { "${far[@]}" nft "add table t; add chain t in { type filter hook input priority 0; policy $1; }; add chain t out { type filter hook output priority 0; policy $1; }"; }
for ((round = 0; round < 8; round++)); do
	[ -n "$CONTROL" ] || drop drop
	sleep 1; wl job start "j$round" 'n[01-64]' --account physics >/dev/null; sleep 3; wl job end "j$round" >/dev/null; sleep "2.$round"
	before=$(energy)
	drop accept; sleep 0.4
	l=$(leader); [ "$l" = 3 ] || { pid=PID_root$l; kill -STOP "${!pid}"; sleep 0.6; kill -CONT "${!pid}"; }
	after=$(energy)
	echo "usage: $before J before the election, $after J from root $(leader) after it"
	[ "$after" = copying ] || [ "$after" = "$before" ] || { try job show "j$round"; exit 1; }
	sleep 3
done
