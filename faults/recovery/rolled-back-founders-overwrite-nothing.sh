#!/bin/bash
# The faults are those of removed-root-completes-a-rollback. The operator then stops the three old roots, and starts roots 1 and 2 empty.
# Right: the settings never pass the saved cap of 150kW, and that cap is back in the end. CONTROL=1 leaves the removed root off.
# Wrong: the nodes have 198kW, and the old roots overwrite the logs that had the lowering.
. "$(dirname "$0")/../lib/lib.sh"
voting() { for _ in {1..60}; do sleep 1; wl root list >"$D/list" && ! grep -qvE 'ROOT|(leader|follower) +-$' "$D/list" && return; done; exit 2; }
new() { bg "new$1" "$WL" root --id "$1" --data "$D/new-$1" --mark "$D/mark-$1"; }
roots; sleep 2; for n in 3 2 1; do stop root$n; done; mkdir "$D/image"; cp -a "$D"/{c,data-1,data-2} "$D/image/"; root 1; root 2; wl token whoami --timeout 30s >/dev/null; sleep 3
wl root remove 3 --timeout 30s >/dev/null || exit 2; for n in 3 4 5; do wl root add "$NET.1$n" --timeout 30s >/dev/null || exit 2; new $n; voting; done
wl cap set 150kW --no-wait || exit 2
kill -9 "$PID_root1" "$PID_root2" "$PID_new3" "$PID_new4" "$PID_new5"; wait 2>/dev/null; rebooted; rm -r "$D"/data-[12]; mv "$D"/image/data-[12] "$D/"
for n in 1 2 $([ -n "$CONTROL" ] || echo 3); do CACHE_DIRECTORY=$D/image/cache root "$n" --cluster "$D/image/c"; done
bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent "$NODES"; sleep 2; most=0
look() { for _ in $(seq "$1"); do sleep 1; s=$(sum); ((s > most)) && most=$s; done; try root list; try cap; echo "the settings are $s W"; }
look 8; for n in 3 4 5; do new $n; done; look 20
[ -n "$CONTROL" ] || stop root3; for n in 1 2; do stop root$n; done; rm -r "$D"/data-[12]; root 1; root 2; look 10
try confirm --yes; look 10 # all roots have rebooted, and no cache vouches for them
((most <= 150000 && s > 140000)) && wl cap --json | jq -e '.cap_w == 150000' || exit 1
