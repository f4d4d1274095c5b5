#!/bin/bash
# Roots 4 and 5 are added, started 3 s later, and vote. Ten seconds after that, the room with roots 1 to 3 is lost. The cluster is restored on the machines of roots 4 and 5, and a new one.
# Right (roots.md): agents follow a recovered cluster that has one of the roots on their list. CONTROL=1 restores on root 1's machine in place of the new one.
# Wrong: agents are told that a root was invited, but not that it has come to vote. They take the restore for a rehearsal, and stay at their floors.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW roots; copy admin
CACHE_DIRECTORY=$D/managers bg manager "$WL" manager --id 1 --listen "$NET.10:0"; CACHE_DIRECTORY=$D/agents agent "$NODES"; sleep "${AGE:-20}"
export WATTLEASE_CLUSTER=$D/admin
for n in 4 5; do wl root add "$NET.$n" >/dev/null || exit 2; done; sleep 3; root 4; root 5; sleep 10
[ "$(wl root list | grep -cE '(leader|follower) +-')" = 5 ] && wl backup "$D/b" || exit 2
for n in 1 2 3 4 5; do stop "root$n"; done
third=6; [ -z "${CONTROL:-}" ] || third=1
copy new; listed "$D/new" "$NET.$third" "$NET.4" "$NET.5"; export WATTLEASE_CLUSTER=$D/new
for n in 1 2 3; do bg "new$n" "$WL" restore --live "$D/b" --id "$n" --data "$D/new-$n" --cap 150kW; done
confirm; for _ in $(seq 30); do s=$(sum); ((s > 140000 && s <= 150000)) && break; sleep 1; done
wl status | grep -E '^(cap|warning)'; grep WARN "$D/agent.log" | tail -n 1; echo "settings of $s W; the floors are 76800 W"; ((s > 140000 && s <= 150000))
