#!/bin/bash
# The only manager is down for 3.5 s, and the leader is replaced just before it returns. The history said that the nodes fell "as no root led", though one led for all but a moment.
# Right: the fall is in the history, and not put down to that. CONTROL=1 has no election.
. "$(dirname "$0")/../lib/lib.sh"
up; led=$(leader)
stop manager; sleep 2.5; [ -n "${CONTROL:-}" ] || stop "root$led"; sleep 1
(($(sum) == 76800)) || exit 2
bg manager "$WL" manager --id 1 --listen "$NET.10:0"; sleep 7
wl history | tee "$D/history"; grep -q 'fell to their floors' "$D/history" && ! grep -q 'no root led' "$D/history"
