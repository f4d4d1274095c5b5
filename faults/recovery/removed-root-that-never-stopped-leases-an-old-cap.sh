#!/bin/bash
# As in removed-leader-hears-no-later-cache, two roots of five come back from old images beside one that has since been removed. But that one was only frozen and cut off, so it has not rebooted.
# The manager and 56 nodes were off while the roots changed. They boot first, and nothing can tell them from a plain power cut. Then eight agents boot that know today's roots.
# Right (recovery.md: a cache that knows of later roots raises the doubt): the old cap ends within seconds of that. CONTROL=1 expects it to stay, as the eight stay off.
# Wrong: the roots had not all rebooted, so no cache counted. The nodes kept 183kW after a cap of 150kW was enforced.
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
[[ ! ${CONTROL:-} ]] || { throughout 15 settings_are '> 150000'; exit; }
cp "$D/c/cluster.yaml" "$D/theirs/"; informed
within 15 settings_are '<= 150000' && throughout 5 settings_are '<= 150000'; fell=$?
CACHE_DIRECTORY=$D/image/cache try status --cluster "$D/image/c" | tee "$D/status"; echo "the settings are $(sum) W, after a cap of 150000 W was enforced"
((fell == 0)) && grep -q disks_in_doubt "$D/status"
