#!/bin/bash
# A cluster of 0.3.0 is stopped and upgraded, and two roots' disks are imaged first. The third never starts again: it is removed, the cluster grows to five roots, and a cap of 150kW is enforced.
# After a power cut, the two come back from their images beside the removed one. No manager or agent has kept its cache.
# Right (promises.md: "All nodes stay at their floors until an operator confirms"): the old cap is not leased. CONTROL=1 begins with 0.6.0.
# Wrong: data from before format 4 raises no doubt, as its release could remove no root. But a later release can, so the old cap of 200kW is leased and called enforced.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
all_vote() { wl root list >"$D/list" && ! grep -qvE 'ROOT|(leader|follower) +-$' "$D/list"; }
serve() { bg manager "$WL" manager --id 1 --listen "$NET.10:0"; bg agent "$WL" node --name "$NODES" --listen "$NET.20:7500" --demand 3kW; }
old=$RELEASED; [[ ! ${CONTROL:-} ]] || old=$FORMAT6
new=$WL WL=$old; roots; serve; all_answer; halt; WL=$new
mkdir "$D/image"; cp -a "$D"/{c,data-1,data-2} "$D/image/"
root 1 --without 3; root 2 --without 3; sleep 8; wl limit confirm --no-wait # as the changelog says
within 30 wl root remove 3 --timeout 30s || unfit "root 3 was not removed"
for n in 3 4 5; do
	wl root add "$NET.1$((n + 10))" --timeout 30s || unfit "no root was added"
	bg "new$n" "$WL" root --id $n --data "$D/new-$n" --mark "$D/mark-$n"; sleep 1; within 60 all_vote || unfit "root $n does not vote"
done
serve; all_answer; wl cap set 150kW || unfit "the cap was not lowered"
halt; rebooted; rm -r "$D"/data-[12] "$CACHE_DIRECTORY" "$WATTLEASE_DEVICES"; mv "$D"/image/data-[12] "$D/"; sleep 3
export WATTLEASE_CLUSTER=$D/image/c; for n in 1 2 3; do root $n; done
within 30 all_roots_work || unfit "the old roots do not work"
serve; sleep 15; wl status; echo "the settings are $(sum) W, after a cap of 150000 W was enforced"
settings_are '<= 150000'
