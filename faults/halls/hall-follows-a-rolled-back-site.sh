#!/bin/bash
# A site's root 3 is removed while it is down. The site grows to five roots, and its cap is lowered to 120kW. After a power cut, two of the five come back from
# images of before that removal. They and the removed root boot, and the other three stay off. The hall boots too, with its disks and all its caches.
# Right (B3, B5): the hall stays within 120kW. CONTROL=1 leaves the removed root off.
# Wrong: a site's roots never doubt their disks, and the hall borrows up to the old cap of 180kW, with no operator's word.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/sitelib.sh"
all_vote() { at site root list >"$D/list" && ! grep -qvE 'ROOT|(leader|follower) +-$' "$D/list"; }
site 180kW; cluster e 1; sleep 3; admit e 90kW; reach e 180 40 || unfit "the hall borrows nothing"
signal TERM site; wait "$PID_site1" "$PID_site2" "$PID_site3"; mkdir "$D/image"; cp -a "$D"/site{,-data-1,-data-2} "$D/image/"
for n in 1 2; do RUNTIME_DIRECTORY=$RUNTIME_DIRECTORY/site$n bg "site$n" "$WL" root --cluster "$D/site" --id $n --data "$D/site-data-$n"; done
within 30 at site root remove 3 --timeout 30s || unfit "root 3 was not removed"
for n in 3 4 5; do
	at site root add "$NET.11$n" --timeout 30s || unfit "no root was added"
	bg "new$n" "$WL" root --cluster "$D/site" --id $n --data "$D/new-$n" --mark "$D/mark-$n"; sleep 1; within 60 all_vote || unfit "root $n does not vote"
done
at site cap set 120kW --timeout 30s || unfit "the cap was not lowered"; reach e 120 40 || unfit "the hall does not follow"; sleep 10
halt; rm -r "${RUNTIME_DIRECTORY:?}"/{site,e}[123]/* "$D"/site-data-[12]; sleep 4; mv "$D"/image/site-data-[12] "$D/"
for n in 1 2 3; do
	[[ ${CONTROL:-} && $n == 3 ]] || CACHE_DIRECTORY=$D/image/cache bg "site$n" "$WL" root --cluster "$D/image/site" --id $n --data "$D/site-data-$n"
done
run_roots e root || unfit "the hall does not serve"
bg emanager "$WL" manager --cluster "$D/e" --id 1 --listen "$NET.14:0"; bg eagent "$WL" node --cluster "$D/e" --name 'e[01-64]' --listen "$NET.15:0" --demand 3kW
most=0; for _ in {1..25}; do sleep 1; all=$(kw e); ((all <= most)) || most=$all; done
try status --cluster "$D/e"
echo "at most ${most}kW, after a cap of 120kW was saved"; ((most <= 120))
