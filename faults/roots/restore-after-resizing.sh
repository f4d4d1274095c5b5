#!/bin/bash
# Roots 1 to 3 become roots 2 to 4. Then two disks are lost, and later all three.
# Right: the loss can be accepted, and a backup from before the change or after it can be restored. A root can be added each time.
. "$(dirname "$0")/../lib/lib.sh"
add() { wl root add "$NET.$2" && root "$1" && sleep 2 && wl root add "$NET.$2" | grep "root $1 votes"; }
remove() { local v=PID_root$1; wl root remove "$1" && { wait "${!v}"; rm -r "$D/data-$1"; }; }
lose() { for n in 2 3 4; do stop root$n; done; for n; do rm -r "$D/data-$n"; done; }
recovered() { wl confirm --yes --timeout 30s && wl job show early && sleep 2 && add 1 "$1" && remove 1 && return; wl root list; tail "$D"/root?.log; exit 1; }
up; wl job start early 'n[01-08]'; sleep 1; wl job end early; sleep 2; wl backup "$D/before"
add 4 4 && remove 1 && wl backup "$D/after" || exit 2
lose 2 3; root 2; root 3; root 4 --accept-loss --cap 150kW; recovered 5
for backup in before after; do
	lose 2 3 4
	for n in 2 3 4; do bg root$n "$WL" restore --live "$D/$backup" --id $n --data "$D/data-$n" --cap 150kW; done
	recovered 6
done
for _ in $(seq 40); do (($(sum) > 64 * 1200)) && exit; sleep 1; done
exit 1
