#!/bin/bash
# As in removed-root-that-never-stopped-leases-an-old-cap, rolled-back roots hear a cache that proves later roots, and floor all nodes. Jobs come and go meanwhile, so their log grows.
# An operator sees in `root list` that roots are missing, and says `root add`. Nobody says `confirm`.
# Right (recovery.md: such a cache raises the doubt at any time, "and only `confirm` ends it then"): the nodes stay at their floors, or the addition is refused. CONTROL=1 leaves it out.
# Wrong: lists are compared by their place in the log, so the new one passes for later than the cache's. The doubt ends, and the old cap of 200kW is leased after one of 150kW was enforced.
# HOW=before adds the root before the cache is heard, which then raises no doubt at all.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
all_vote() { wl root list >"$D/list" && ! grep -qvE 'ROOT|(leader|follower) +-$' "$D/list"; }
manager() { CACHE_DIRECTORY=$D/$1 bg manager "$WL" manager --cluster "$D/$2" --id 1 --listen "$NET.10:0"; }
stale() { manager stale-m image/c; CACHE_DIRECTORY=$D/stale bg stale "$WL" node --cluster "$D/image/c" --name 'n[01-56]' --listen "$NET.21:7500" --demand 3kW; }
informed() { CACHE_DIRECTORY=$D/kept bg informed "$WL" node --cluster "$D/theirs" --name 'n[57-64]' --listen "$NET.20:7500" --demand 3kW; }
roots; mkdir "$D"/{image,kept,stale,stale-m}; cp -a "$D/c" "$D/image/"; copy theirs; stale; informed; all_answer; sleep 2
for name in manager stale informed root1 root2; do stop $name; done
kill -STOP "$PID_root3"; nft "add table ip cut; add chain ip cut in { type filter hook input priority 0; }; add rule ip cut in ip daddr $NET.3 drop" || unfit "root 3 is not cut off"
cp -a "$D"/{c,data-1,data-2} "$D/image/"; root 1; root 2
within 30 wl root remove 3 --timeout 30s || unfit "root 3 was not removed"
for n in 3 4 5; do
	wl root add "$NET.1$((n + 10))" --timeout 30s || unfit "no root was added"
	bg "new$n" "$WL" root --id $n --data "$D/new-$n" --mark "$D/mark-$n"; sleep 1; within 60 all_vote || unfit "root $n does not vote"
done
manager cache c; informed; within 30 status_is '.answering == 8' || unfit "the nodes do not answer"; wl cap set 150kW || unfit "the cap was not lowered"
within 20 grep -rqF "$NET.115" "$D/kept" || unfit "the cache does not name today's roots"
for name in manager informed root1 root2 new3 new4 new5; do stop $name; done
rebooted; rm -r "$D"/data-[12]; mv "$D"/image/data-[12] "$D/"; sleep 3; nft delete table ip cut; kill -CONT "$PID_root3"
for n in 1 2; do CACHE_DIRECTORY=$D/image/cache root $n --cluster "$D/image/c"; done
stale; within 40 settings_are '> 150000' || unfit "the old roots do not lease"
old() { CACHE_DIRECTORY=$D/image/cache wl "$@" --cluster "$D/image/c"; }
inform() { cp "$D/c/cluster.yaml" "$D/theirs/"; informed; within 15 settings_are '<= 150000' && old status | grep disks_in_doubt; }
[[ ${HOW:-} = before ]] || inform || unfit "the roots are not in doubt"
for n in {1..50}; do old job start "j$n" n01 --no-wait >/dev/null; old job end "j$n" --no-wait >/dev/null; done
[[ ${CONTROL:-} ]] || old root add "$NET.4" --timeout 20s
[[ ${HOW:-} != before ]] || inform
throughout 15 settings_are '<= 150000'; held=$?
sleep 3; old status; echo "the settings are $(sum) W, after a cap of 150000 W was enforced"
exit $held
