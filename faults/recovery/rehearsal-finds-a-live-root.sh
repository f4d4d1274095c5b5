#!/bin/bash
# The admin says `root add` for a spare machine, so the live roots call it. A restore is then rehearsed there, and only some seconds later on the other spares.
# Right: the rehearsal has a leader and none of the live roots, and the nodes stay under the live cap of 120kW. CONTROL=1 adds another machine.
# Wrong: the rehearsal takes the live callers for its own roots, which have moved, and calls them. If it lists one, everybody follows it as a true restore.
# shellcheck source=/dev/null
for lib in lib restorelib; do source "$(dirname "$0")/../lib/$lib.sh"; done
up; { wl backup "$D/b" && wl cap set 120kW; } >/dev/null || exit 2
copy spare; listed "$D/spare" "$NET".{4,5,6}
wl root add "$NET.$([ -n "${CONTROL:-}" ] && echo 7 || echo 4)" || exit 2
for n in 1 2 3; do
	CACHE_DIRECTORY=$D/other bg "spare$n" "$WL" restore --live "$D/b" --cluster "$D/spare" --id "$n" --data "$D/spare-$n" --cap 200kW
	((n != 1)) || sleep 5
done
CACHE_DIRECTORY=$D/other confirm --cluster "$D/spare"
CACHE_DIRECTORY=$D/other bg spare5 "$WL" manager --cluster "$D/spare" --id 1 --listen "$NET.40:0"
CACHE_DIRECTORY=$D/other try root list --cluster "$D/spare" | tee "$D/list"
stop agent; agent "$NODES"; stop manager; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
within 30 settings_are '> 115000' && throughout 10 settings_are '<= 120000' && status_is '.cap_w == 120000' && grep -q " leader " "$D/list" && ! grep "$NET.[123]:" "$D/list"
