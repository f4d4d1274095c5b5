#!/bin/bash
# Root 1's machine fails, and a backup is restored on a new machine and roots 2 and 3. An operator's cluster file is still the first one, and the client is told the new list.
# Later a restore is rehearsed on the repaired machine and two others. The operator now lowers the cap.
# Right (B3, S16): a lowering that is called saved is in the live cluster. CONTROL=1 rehearses on machines that never were roots.
# Wrong: a restored list only adds to the file's, so the client does not take the old machine for removed, and the rehearsal saves the lowering.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
roots; cd "$D" || exit 2; copy desk
desk() { CACHE_DIRECTORY=$D/desks-cache wl "$@" --cluster desk; }
wl backup b >/dev/null || exit 2; halt; listed c "$NET.4" "$NET.2" "$NET.3"
for n in 1 2 3; do bg root$n "$WL" restore --live b --id $n --data "new-$n" --cap 190kW; done; confirm
desk root list | grep -F "$NET.4:" || exit 2
copy drill; listed drill "$NET.$([ -n "${CONTROL:-}" ] && echo 31 || echo 1)" "$NET.32" "$NET.33"
for n in 1 2 3; do bg drill$n "$WL" restore --live b --cluster drill --id $n --data "drill-$n" --cap 190kW; done; confirm --cluster drill
for _ in {1..10}; do # until the repaired machine leads the rehearsal
	n=$(WATTLEASE_CLUSTER=drill leader); [ "$n" != 1 ] || break
	[ -z "$n" ] || { stop "drill$n"; bg "drill$n" "$WL" root --cluster drill --id "$n" --data "drill-$n"; }; sleep 2
done; [ "$n" = 1 ] || exit 2
desk cap set 100kW --no-wait || exit 0
wl cap | tee live; grep -q '^cap  *100kW' live
