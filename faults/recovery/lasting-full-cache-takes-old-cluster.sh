#!/bin/bash
# A cluster with a cap of 190kW is given up, and restored with 100kW on root 1's machine and two new ones. The agents' disk is full from just before then.
# Later the new root 1 is down, the old machines come back, and the agents restart, with their first cluster file and their caches.
# Right (B1, O8): the settings never pass 100kW. CONTROL=1 leaves room.
# Wrong: a cache is replaced by a new file, for which there is no room, so it keeps the old epoch and roots. So they go back to the old cluster, and have 190kW while `status` says "100kW, enforced".
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib/lib.sh"
mkdir "$D/var"; mount -t tmpfs -o size=1m tmpfs "$D/var" || exit 2; trap 'halt; umount "$D/var"; rm -rf "$D" "$RUNTIME_DIRECTORY"' EXIT
nodes() { CACHE_DIRECTORY=$D/var bg agent "$WL" node --name "$NODES" --listen "$NET.20:7401" --demand 2.5kW --cluster "$D/agents"; }
CAP=190kW roots; copy agents; bg old "$WL" manager --id 1 --listen "$NET.10:0"; nodes; sleep 4; wl backup "$D/b" >/dev/null || exit 2
[ -n "${CONTROL:-}" ] || cat /dev/zero >"$D/var/fill" 2>/dev/null
old=("$PID_root2" "$PID_root3" "$PID_old"); kill -STOP "${old[@]}"; kill -9 "$PID_root1"; wait "$PID_root1" 2>/dev/null
copy new; listed "$D/new" "$NET.1" "$NET.5" "$NET.6"; export WATTLEASE_CLUSTER=$D/new
for n in 1 2 3; do mkdir "$RUNTIME_DIRECTORY/$n"; CACHE_DIRECTORY=$D/cache-new RUNTIME_DIRECTORY=$RUNTIME_DIRECTORY/$n bg "new$n" "$WL" restore --live "$D/b" --id "$n" --data "$D/new-$n" --cap 100kW; done
CACHE_DIRECTORY=$D/cache-new bg manager "$WL" manager --id 2 --listen "$NET.11:0"
confirm; for _ in $(seq 60); do s=$(sum); ((s > 90000 && s <= 100000)) && break; sleep 1; done; ((s > 90000 && s <= 100000)) || exit 2
sleep 5
stop new1; sleep 2; kill -CONT "${old[@]}"; sleep 8; grep WARN "$D/agent.log" | cut -c1-200 | head -3
stop agent; sleep 4; nodes
most=0; for _ in $(seq 15); do sleep 1; s=$(sum); ((s > most)) && most=$s; done; wl status | grep -E '^(cap|warning)'
echo "the settings were at most $most W"; ((most <= 100000))
