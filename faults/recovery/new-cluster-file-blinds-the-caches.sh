#!/bin/bash
# As in any-cache-vouches-for-rolled-back-roots, two roots of five come back from old images beside one that has since been removed. But the manager and all agents keep their caches, which name today's roots.
# They were running when the roots changed, and were given the new cluster.yaml, as roots.md asks, though not again after the last `root add`. They first read it after the power cut.
# Right (B3; recovery.md: managers and agents "tell the two apart, since their caches name today's roots"): the old cap is not leased. CONTROL=1 leaves them their old cluster.yaml.
# Wrong: the new file clears each cache's list of roots, but not the epoch that it has followed. So every cache vouches, and the nodes get 198kW after a cap of 150kW was enforced.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
all_vote() { wl root list >"$D/list" && ! grep -qvE 'ROOT|(leader|follower) +-$' "$D/list"; }
rest() { export -n CACHE_DIRECTORY; CACHE_DIRECTORY=$D/kept-m bg manager "$WL" manager --cluster "$D/theirs" --id 1 --listen "$NET.10:0"
	CACHE_DIRECTORY=$D/kept-a bg agent "$WL" node --cluster "$D/theirs" --name "$NODES" --listen "$NET.20:7500" --demand 2.5kW; export CACHE_DIRECTORY; }
roots; sleep 2; halt; mkdir "$D"/{image,kept-m,kept-a}; cp -a "$D"/{c,data-1,data-2} "$D/image/"; copy theirs; root 1; root 2; rest; all_answer
within 30 wl root remove 3 --timeout 30s || unfit "root 3 was not removed"
for n in 3 4 5; do
	wl root add "$NET.1$((n + 10))" --timeout 30s || unfit "no root was added"
	bg "new$n" "$WL" root --id $n --data "$D/new-$n" --mark "$D/mark-$n"; sleep 1; within 60 all_vote || unfit "root $n does not vote"
	[[ ${CONTROL:-} || $n != 4 ]] || cp "$D/c/cluster.yaml" "$D/theirs/"
done
wl cap set 150kW || unfit "the cap was not lowered"
for kept in m a; do within 20 grep -rqF "$NET.115" "$D/kept-$kept" || unfit "a cache does not name today's roots"; done
halt; rebooted; rm -r "$D"/data-[12]; mv "$D"/image/data-[12] "$D/"; sleep 3
for n in 1 2 3; do CACHE_DIRECTORY=$D/image/cache root $n --cluster "$D/image/c"; done; rest
most=0; for _ in {1..12}; do sleep 1; s=$(sum); ((s > most)) && most=$s; done
try status --cluster "$D/image/c" --timeout 3s
echo "settings of up to $most W, after a cap of 150000 W was enforced"; ((most > 0)) || unfit "no device is there"; ((most <= 150000))
