#!/bin/bash
# A meter starts one `load set` for each reading, and the load climbs from 10kW to 80kW while the roots restart. The eight commands all retry,
# and are saved in any order. The machine is then leased watts that the load draws, until the meter's next reading.
# Right (L1): the load counts for its newest reading. CONTROL=1 leaves the roots running.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up
for _ in 1 2 3; do
	wl load set cooling 5kW --ttl 120s --fallback 100kW >/dev/null || exit 2; meters=()
	[ -n "$CONTROL" ] || for n in 1 2 3; do stop root$n; done
	for kw in 10 20 30 40 50 60 70 80; do wl load set cooling ${kw}kW --no-wait --timeout 30s >/dev/null & meters+=($!); sleep .4; done
	[ -n "$CONTROL" ] || for n in 1 2 3; do root $n; done
	wait "${meters[@]}"; sleep 5; wl load list; s=$(sum); echo "settings of $s W beside a load of 80000 W, under a cap of 190000 W"
	((s <= 110000)) || exit 1
done
