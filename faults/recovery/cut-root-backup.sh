#!/bin/bash
# Needs root. A follower is cut off while a job runs and ends, comes back, and is then elected. A backup that is taken at once exits 0, but has
# that root's own record of the job, with no energy. A restore from it bills the job nothing, for good.
# Right: the restored bill is the one that was shown before the backup, or the backup waits or fails. CONTROL=1 leaves the cut out.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -n bash "$0"
NET=10.61.2; source "$(dirname "$0")/../lib/lib.sh"
bg far unshare -n sleep 200; sleep 0.3; far=(nsenter -t "$PID_far" -n)
ip link set lo up; ip link add near type veth peer name far netns "$PID_far"; ip link set near up
for a in 1 2 10 20; do ip addr add "$NET.$a/24" dev near; done
"${far[@]}" sh -c "ip link set lo up; ip link set far up; ip addr add $NET.3/24 dev far"
at() { if [ "$1" = 3 ]; then at=("${far[@]}"); else at=(); fi; }
root() { local n=$1; shift; at $n; bg "root$n" "${at[@]}" "$WL" root --id "$n" --data "$D/data-$n" "$@"; }
energy() { wl usage --json | python3 -c 'import json, sys; print(sum(r["energy_j"] or 0 for r in json.load(sys.stdin)["rows"]))'; }
drop() { "${far[@]}" nft "add table t; add chain t in { type filter hook input priority 0; policy $1; }; add chain t out { type filter hook output priority 0; policy $1; }"; }
up
for ((round = 0; round < 7; round++)); do # until root 3 wins the election before it has copied
	[ -n "$CONTROL" ] || drop drop
	sleep 1; wl job start "j$round" "$NODES" --account physics >/dev/null; sleep 3; wl job end "j$round" >/dev/null; sleep "2.$round"
	before=$(energy); drop accept; sleep 0.4
	l=$(leader); [ "$l" = 3 ] || { pid=PID_root$l; kill -STOP "${!pid}"; sleep 0.6; kill -CONT "${!pid}"; }
	wl backup "$D/b" || exit 0
	(($(energy) < before)) && break; sleep 3
done
for n in 1 2 3; do stop root$n; rm -r "$D/data-$n"; done
for n in 1 2 3; do at $n; bg root$n "${at[@]}" "$WL" restore --live "$D/b" --id $n --data "$D/data-$n" --cap 200kW; done; sleep 8
after=$(energy); echo "usage: $before J before the backup, $after J once it is restored"; try usage
((after >= before * 99 / 100))
