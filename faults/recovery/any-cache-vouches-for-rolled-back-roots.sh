#!/bin/bash
# As in rollback-with-no-caches-raises-cap, two roots of five come back from old images beside one that has since been removed, and the manager has no cache.
# But the agents have kept theirs, which name today's roots. HOW=one keeps only one agent's cache.
# Right (B3; recovery.md: managers and agents "tell the two apart, since their caches name today's roots"): the old cap is not leased. CONTROL=1 loses all caches.
# Wrong: a cache that shows these roots to be the wrong ones ends their doubt. The nodes get 198kW after a cap of 150kW was saved, with no operator's word.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
all_vote() { wl root list >"$D/list" && ! grep -qvE 'ROOT|(leader|follower) +-$' "$D/list"; }
rest() { CACHE_DIRECTORY=$D/kept agent n64 64; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; CACHE_DIRECTORY=$D/$([ -z "${HOW:-}" ] && echo kept || echo cache) agent 'n[01-63]'; }
roots; sleep 2; halt; mkdir "$D/image" "$D/kept"; cp -a "$D"/{c,data-1,data-2} "$D/image/"; root 1; root 2
within 30 wl root remove 3 --timeout 30s || unfit "root 3 was not removed"
for n in 3 4 5; do
	wl root add "$NET.1$((n + 10))" --timeout 30s || unfit "no root was added"
	bg "new$n" "$WL" root --id $n --data "$D/new-$n" --mark "$D/mark-$n"; sleep 1; within 60 all_vote || unfit "root $n does not vote"
done
rest; all_answer; wl cap set 150kW || unfit "the cap was not lowered"
within 20 grep -rqF "$NET.115" "$D/kept" || unfit "the cache does not name today's roots"
halt; rebooted; rm -r "$D"/data-[12] "${D:?}"/{cache,dev}; mv "$D"/image/data-[12] "$D/"; [ -z "${CONTROL:-}" ] || rm -r "$D/kept"
for n in 1 2 3; do CACHE_DIRECTORY=$D/image/cache root $n --cluster "$D/image/c"; done; rest
most=0; for _ in {1..15}; do sleep 1; s=$(sum); ((s > most)) && most=$s; done
try status --cluster "$D/image/c"
echo "settings of up to $most W, after a cap of 150000 W was saved"; ((most <= 150000))
