#!/bin/bash
# Root 3 is removed while it is down. The cluster grows to five roots, and the cap is lowered to 150kW. After a power cut, two of the five come back from images of before that removal.
# They and the removed root boot, and the other three stay off. The manager has no cache. Right (S10): the old cap is not leased. CONTROL=1 gives it one.
# Wrong: the nodes have 198kW.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
voting() { for _ in {1..60}; do sleep 1; wl root list >"$D/list" && ! grep -qvE 'ROOT|(leader|follower) +-$' "$D/list" && return; done; exit 2; }
roots; sleep 2; halt; mkdir "$D/image"; cp -a "$D"/{c,data-1,data-2} "$D/image/"; root 1; root 2; sleep 3
wl root remove 3 --timeout 30s || exit 2
for n in 3 4 5; do wl root add "$NET.1$n" --timeout 30s || exit 2; bg "new$n" "$WL" root --id $n --data "$D/new-$n" --mark "$D/mark-$n"; voting; done
wl cap set 150kW --no-wait || exit 2
halt; rebooted; rm -r "$D"/data-[12]; mv "$D"/image/data-[12] "$D/"; [ -n "${CONTROL:-}" ] || rm -r "$D/cache"
for n in 1 2 3; do CACHE_DIRECTORY=$D/image/cache root $n --cluster "$D/image/c"; done
bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent "$NODES"
most=0; for _ in {1..12}; do sleep 1; s=$(sum); ((s > most)) && most=$s; done
echo "settings of up to $most W, after a cap of 150000 W was saved"; ((most <= 150000))
