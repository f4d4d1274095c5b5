#!/bin/bash
# Root 2 dies, and is removed. Another machine gets its number, and then the old one comes back. Later a root is invited that never starts, the
# power is cut, and a backup is restored on a list with a gap.
# Right: no node falls in the exchange, the old machine disturbs nobody, and the roots go on after the cut and the restore.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/fallslib.sh"
working() { wl root list; (($(wl root list | grep -cE ' (leader|follower) +-$') == $1)) || exit 1; }
machine; copy old
kill -9 "$PID_root2"; sleep 2
! wl root add "$NET.5" && ! wl root remove 1 && wl root remove 2 && wl root add "$NET.5" || exit 1
mv "$D/data-2" "$D/data-old"; root 2; sleep 3
bg old "$WL" root --id 2 --data "$D/data-old" --cluster "$D/old"; sleep 3
working 3; wl root can-stop 1 && steady || exit 1
wl root add "$NET.4" || exit 1
for n in 1 2 3; do stop root$n; done; rebooted; for n in 1 2 3; do root $n; done; sleep 4
working 3; root 4; sleep 3
wl root remove 1 && wl backup "$D/b" || exit 1
for n in 2 3 4; do stop root$n; rm -r "$D/data-$n"; done
for n in 2 3 4; do bg root$n "$WL" restore --live "$D/b" --id $n --data "$D/data-$n" --cap 140kW; done
wl confirm --yes --timeout 30s --wait 1m && working 3
