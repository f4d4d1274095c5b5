#!/bin/bash
# The faults are those of rolled-back-founders-overwrite-nothing. But the manager has its own cache, runs through the changes of the roots, and is given the new cluster.yaml, as the manual says.
# Right (B1, B3): the rolled-back roots serve no manager that has learned a later list, so the settings never pass the saved cap of 150kW. CONTROL=1 leaves the manager its first file.
# Wrong: the new file hides the list that the manager had cached, and the nodes have 198kW.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
voting() { for _ in {1..60}; do sleep 1; wl root list >"$D/list" && ! grep -qvE 'ROOT|(leader|follower) +-$' "$D/list" && return; done; exit 2; }
new() { bg "new$1" "$WL" root --id "$1" --data "$D/new-$1" --mark "$D/mark-$1"; }
manager() { CACHE_DIRECTORY=$D/managers-cache bg manager "$WL" manager --id 1 --listen "$NET.10:0" --cluster "$D/m"; }
roots; copy m; sleep 2; for n in 3 2 1; do stop root$n; done; mkdir "$D/image"; cp -a "$D"/{c,data-1,data-2} "$D/image/"; root 1; root 2; manager; wl token whoami --timeout 30s >/dev/null; sleep 3
wl root remove 3 --timeout 30s >/dev/null || exit 2; for n in 3 4 5; do wl root add "$NET.1$n" --timeout 30s >/dev/null || exit 2; new $n; voting; done
[ -n "${CONTROL:-}" ] || cp "$D/c/cluster.yaml" "$D/m"
wl cap set 150kW --no-wait || exit 2
halt; rebooted; rm -r "$D"/data-[12]; mv "$D"/image/data-[12] "$D/"
for n in 1 2 3; do CACHE_DIRECTORY=$D/image/cache root "$n" --cluster "$D/image/c"; done
manager; agent "$NODES"; sleep 2; most=0
for _ in {1..10}; do sleep 1; s=$(sum); ((s > most)) && most=$s; done; try cap
echo "the settings were up to $most W"; ((most <= 150000))
