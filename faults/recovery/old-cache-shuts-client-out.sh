#!/bin/bash
# Under 0.4.0, root 1 is retired and a restore is rehearsed on it. A client with the old cluster file runs a command meanwhile. The rehearsal ends, and the client works. Then all is upgraded.
# Right (deploying.md: an upgrade needs only restarts): the client can lower the cap. CONTROL=1 runs no command during the rehearsal.
# Wrong: its cache has the rehearsal's list, which nothing can expose. It disbelieves the live roots for good, and does not say what to do.
# shellcheck source=/dev/null
NEW=$WL WL=$FORMAT4
for lib in lib restorelib; do source "$(dirname "$0")/../lib/$lib.sh"; done
client() { CACHE_DIRECTORY=$D/own wl "$@" --cluster "$D/old"; }
up; copy old; wl backup "$D/b" && wl root add "$NET.4" >/dev/null || exit 2; root 4; sleep 4; wl root remove 1 >/dev/null || exit 2; wait "$PID_root1"; sleep 4; client root list
copy drill; listed "$D/drill" "$NET".{1,7,8}
for n in 1 2 3; do CACHE_DIRECTORY=$D/other bg drill$n "$WL" restore "$D/b" --cluster "$D/drill" --id $n --data "$D/drill-$n" --cap 200kW; done; sleep 3
[ -n "${CONTROL:-}" ] || { client root list; grep -qF "$NET.7" "$D"/own/* || exit 2; }
for n in 1 2 3; do stop drill$n; done; client cap || exit 2
WL=$NEW; for n in 2 3 4; do stop root$n; root $n; sleep 2; done
client cap set 150kW --no-wait; saved=$?; try cap; client root list; exit $((saved != 0))
