#!/bin/bash
# As in any-cache-vouches-for-rolled-back-roots, two roots of five come back from old images beside one that has since been removed. The manager has no cache, and 63 agents have one that names today's roots.
# Node n64 was powered down before the roots changed, so its cache names the old ones. After the power cut it boots 3 s before the other nodes.
# Right (B3; recovery.md: nothing is leased unless "none that is heard knows of later roots"): the old cap is not leased. CONTROL=1 boots it 3 s after them.
# Wrong: its cache ends the doubt for good, and the roots lease 198kW to the very agents that tell them of later roots, after a cap of 150kW was enforced.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
all_vote() { wl root list >"$D/list" && ! grep -qvE 'ROOT|(leader|follower) +-$' "$D/list"; }
manager() { bg manager "$WL" manager --id 1 --listen "$NET.10:0"; }
spare() { CACHE_DIRECTORY=$D/stale bg spare "$WL" node --cluster "$D/image/c" --name n64 --listen "$NET.21:7500" --demand 2.5kW; }
others() { CACHE_DIRECTORY=$D/kept bg others "$WL" node --name 'n[01-63]' --listen "$NET.20:7500" --demand 2.5kW; }
roots; mkdir "$D"/{image,kept,stale}; cp -a "$D/c" "$D/image/"; manager; spare; others; all_answer; sleep 2
halt; cp -a "$D"/{c,data-1,data-2} "$D/image/"; root 1; root 2
within 30 wl root remove 3 --timeout 30s || unfit "root 3 was not removed"
for n in 3 4 5; do
	wl root add "$NET.1$((n + 10))" --timeout 30s || unfit "no root was added"
	bg "new$n" "$WL" root --id $n --data "$D/new-$n" --mark "$D/mark-$n"; sleep 1; within 60 all_vote || unfit "root $n does not vote"
done
manager; others; within 30 status_is '.answering == 63' || unfit "the nodes do not answer"; wl cap set 150kW || unfit "the cap was not lowered"
within 20 grep -rqF "$NET.115" "$D/kept" || unfit "the cache does not name today's roots"
halt; rebooted; rm -r "$D"/data-[12] "${D:?}"/cache; mv "$D"/image/data-[12] "$D/"; sleep 3
for n in 1 2 3; do CACHE_DIRECTORY=$D/image/cache root $n --cluster "$D/image/c"; done; manager
if [ -z "${CONTROL:-}" ]; then spare; sleep 3; others; else others; sleep 3; spare; fi
most=0; for _ in {1..12}; do sleep 1; s=$(sum); ((s > most)) && most=$s; done
try status --cluster "$D/image/c" --timeout 3s
echo "settings of up to $most W, after a cap of 150000 W was enforced"; ((most > 0)) || unfit "no device is there"; ((most <= 150000))
