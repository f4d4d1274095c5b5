#!/bin/bash
# Root 1 is exchanged for root 4, and a restore is rehearsed on the retired machine and two others. An operator's machine still has the first cluster file,
# which names two of today's roots. It was last used before root 1 was removed. The operator now adds a limit there, and asks for the status after the rehearsal has ended.
# Right (B3, S16, O5): a limit that is called saved is in the live cluster, and the client works once the rehearsal is over. CONTROL=1 rehearses on machines that never were roots.
# Wrong: the rehearsal saves the limit, and the live nodes keep 198kW. The client caches the rehearsal's roots in place of its file's, and never reaches the live cluster again.
source "$(dirname "$0")/../lib/lib.sh"
CAP=250kW up; cd "$D" || exit 2; copy admin
ana() { CACHE_DIRECTORY=$D/anas-cache wl "$@"; }
wl root add "$NET.4" --cluster admin >/dev/null 2>&1 || exit 2; root 4 --cluster admin; sleep 5
ana status >/dev/null || exit 2
wl root remove 1 --cluster admin >/dev/null 2>&1 && wl backup b --cluster admin || exit 2; wait "$PID_root1"
cp -a admin drill; rm -f drill/roots/mark-*; listed drill "$NET.$([ -n "$CONTROL" ] && echo 31 || echo 1)" "$NET.32" "$NET.33"
sleep 15 # until the live roots have stopped calling it
for n in 1 2 3; do bg drill$n "$WL" restore --live b --cluster drill --id $n --data "drill-$n" --cap 250kW; done
sleep 2; wl confirm --yes --timeout 20s --cluster drill >/dev/null || exit 2
for _ in {1..10}; do # until the retired machine leads the rehearsal
	n=$(WATTLEASE_CLUSTER=drill leader); [ "$n" != 1 ] || break
	[ -z "$n" ] || { stop "drill$n"; bg "drill$n" "$WL" root --cluster drill --id "$n" --data "drill-$n"; }; sleep 2
done; [ "$n" = 1 ] || exit 2; sleep 3
ana limit add dr 100kW --from +20s --for 1h; said=$?; sleep 24; s=$(sum); echo "exit $said, and settings of $s W"
for n in 1 2 3; do stop drill$n; done
ana status && ((said != 0 || s <= 100000))
