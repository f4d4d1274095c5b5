#!/bin/bash
# As in first-cache-outvotes-later-ones, two roots of five come back from old images beside one that has since been removed. That one has the longest log, and leads. The manager and 56 nodes were off while the roots changed.
# Eight agents know today's roots, and have the new cluster.yaml, as roots.md asks. After the power cut they boot first, and roots 1 and 2 hear them.
# Right (B3; recovery.md: nothing is leased unless "none that is heard knows of later roots"): the old cap is not leased. CONTROL=1 leaves the eight their old cluster.yaml, which names the removed root.
# Wrong: only the leader weighs caches, and those that know of its removal do not write to it. The nodes get 183kW after a cap of 150kW was enforced.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
all_vote() { wl root list >"$D/list" && ! grep -qvE 'ROOT|(leader|follower) +-$' "$D/list"; }
manager() { CACHE_DIRECTORY=$D/$1 bg manager "$WL" manager --cluster "$D/$2" --id 1 --listen "$NET.10:0"; }
stale() { manager stale-m image/c; CACHE_DIRECTORY=$D/stale bg stale "$WL" node --cluster "$D/image/c" --name 'n[01-56]' --listen "$NET.21:7500" --demand 3kW; }
informed() { CACHE_DIRECTORY=$D/kept bg informed "$WL" node --cluster "$D/theirs" --name 'n[57-64]' --listen "$NET.20:7500" --demand 3kW; }
third_leads() { [ "$(CACHE_DIRECTORY=$D/image/cache WATTLEASE_CLUSTER=$D/image/c leader 2>/dev/null)" = 3 ]; }
roots; mkdir "$D"/{image,kept,stale,stale-m}; cp -a "$D/c" "$D/image/"; copy theirs; stale; informed; all_answer; sleep 2
halt; cp -a "$D"/{c,data-1,data-2} "$D/image/"; for n in 1 2 3; do root $n; done
within 30 all_roots_work || unfit "the roots do not work"; wl cap set 199kW --no-wait >/dev/null || unfit "no later entry"; sleep 1; stop root3
within 30 wl root remove 3 --timeout 30s || unfit "root 3 was not removed"
for n in 3 4 5; do
	wl root add "$NET.1$((n + 10))" --timeout 30s || unfit "no root was added"
	bg "new$n" "$WL" root --id $n --data "$D/new-$n" --mark "$D/mark-$n"; sleep 1; within 60 all_vote || unfit "root $n does not vote"
done
manager cache c; informed; within 30 status_is '.answering == 8' || unfit "the nodes do not answer"; wl cap set 150kW || unfit "the cap was not lowered"
within 20 grep -rqF "$NET.115" "$D/kept" || unfit "the cache does not name today's roots"
halt; rebooted; rm -r "$D"/data-[12]; mv "$D"/image/data-[12] "$D/"; sleep 3
[[ ${CONTROL:-} ]] || cp "$D/c/cluster.yaml" "$D/theirs/"
for n in 1 2 3; do CACHE_DIRECTORY=$D/image/cache root $n --cluster "$D/image/c"; done
within 30 third_leads || unfit "the removed root does not lead"
informed; sleep 3; stale
most=0; for _ in {1..15}; do sleep 1; s=$(sum); ((s > most)) && most=$s; done
CACHE_DIRECTORY=$D/image/cache try status --cluster "$D/image/c" --timeout 3s
echo "settings of up to $most W, after a cap of 150000 W was enforced"; ((most > 0)) || unfit "no device is there"; ((most <= 150000))
