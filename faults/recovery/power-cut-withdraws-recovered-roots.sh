#!/bin/bash
# A loss was accepted from a disk of before a change of roots, and confirmed. Some spare managers were off meanwhile. After a later power cut they boot with the roots.
# Right (roots.md: "After a power cut the cluster goes on by itself once every root is back"). It is a race, so it is tried eight times. CONTROL=1 empties those managers' caches.
# Wrong: the leader still has the old epoch while it replays the recovery, so it takes itself for a fork. All the roots withdraw for good, with whole disks.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
NODES='n[00001-30000]' CAP=60MW roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; sleep 1
stop root1; cp -a "$D/data-1" "$D/old"; root 1; sleep 2; wl root add "$NET.4" >/dev/null || exit 2; root 4; sleep 4; wl root remove 4 >/dev/null; sleep 2
halt; rebooted; rm -r "$D"/data-?; mv "$D/old" "$D/data-1"; cp -a "$D/cache" "$D/stale"; root 2; root 3; root 1 --accept-loss --cap 60MW; wl confirm --yes >/dev/null || exit 2
for round in {1..8}; do
	halt; rebooted; [ -n "${CONTROL:-}" ] || cp -a "$D/stale" "$D/cache-$round"; echo "round $round"
	for m in 1 2 3 4; do CACHE_DIRECTORY=$D/cache-$round bg "m$m" "$WL" manager --id $m --listen "$NET.1$m:0"; done
	for n in 1 2 3; do root $n; done; sleep 2.5; wl token whoami >/dev/null || exit 1
done
