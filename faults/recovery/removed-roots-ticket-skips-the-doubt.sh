#!/bin/bash
# As in rollback-with-no-caches-raises-cap, two roots of five come back from images of some time before root 3 was removed, and the manager and the agents are installed again, with the first cluster file and no cache.
# But root 3's machine has not rebooted: its program had only been stopped, and is now started again. So it still has its ticket.
# Right (B3; promises.md no longer assumes that a removed root's data is deleted): the old cap is not leased. CONTROL=1 reboots that machine too.
# Wrong: no root doubts the disks, and the nodes get 198kW after a cap of 150kW was saved, with no operator's word.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
all_vote() { wl root list >"$D/list" && ! grep -qvE 'ROOT|(leader|follower) +-$' "$D/list"; }
wl init "$D/c" --nodes "$NODES" --cap 200kW --roots "$NET.1,$NET.2,$NET.3" >/dev/null || unfit "init failed"
mkdir "$RUNTIME_DIRECTORY"/{most,third} "$D/image"; most_run=$RUNTIME_DIRECTORY/most third_run=$RUNTIME_DIRECTORY/third
start() { RUNTIME_DIRECTORY=$([ "$1" = 3 ] && echo "$third_run" || echo "$most_run") root "$@"; }
for n in 1 2 3; do start $n --create --cap 200kW; done; within 30 all_roots_work || unfit "the roots do not serve"
sleep 2; halt; cp -a "$D"/{c,data-1,data-2} "$D/image/"
for n in 1 2 3; do start $n; done; within 30 all_roots_work; wl cap set 199kW --no-wait || unfit "the roots did not go on"
sleep 1; stop root3
within 30 wl root remove 3 --timeout 30s || unfit "root 3 was not removed"
for n in 3 4 5; do
	wl root add "$NET.1$n" --timeout 30s || unfit "no root was added"
	RUNTIME_DIRECTORY=$most_run bg "new$n" "$WL" root --id $n --data "$D/new-$n" --mark "$D/mark-$n"; sleep 1; within 60 all_vote || unfit "root $n does not vote"
done
wl cap set 150kW --no-wait || unfit "the cap was not lowered"
halt; rm -r "${most_run:?}"/* "$D"/data-[12] "$D/cache" ${CONTROL:+"$third_run"/*}; mv "$D"/image/data-[12] "$D/"
for n in 3 1 2; do CACHE_DIRECTORY=$D/image/cache start $n --cluster "$D/image/c"; done
export WATTLEASE_CLUSTER=$D/image/c; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent "$NODES"
most=0; for _ in {1..12}; do sleep 1; s=$(sum); ((s > most)) && most=$s; done
try status
echo "settings of up to $most W, after a cap of 150000 W was saved"; ((most <= 150000))
