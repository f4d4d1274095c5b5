#!/bin/bash
# Root 1 is exchanged while the agents are off, and the cap is lowered. A restore is rehearsed on the retired machine, with a manager. The agents start, and cannot reach the live roots.
# Right (B1): they stay within the live cap of 120kW. CONTROL=1 rehearses on machines that never were roots.
# Wrong: they follow the rehearsal, which to them equals a true restore that kept root 1.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -n "$0" "$@"
ip link set lo up
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
nodes() { CACHE_DIRECTORY=$D/agents-cache bg agent "$WL" node --cluster "$D/old" --name "$NODES" --listen "$NET.20:7401" --demand 3kW; }
CAP=190kW roots; cd "$D" || exit 2; copy old; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; nodes; sleep 3; stop agent
wl backup b && wl root add "$NET.4" || exit 2; root 4; sleep 5; wl root remove 1 && wl cap set 120kW || exit 2; sleep 15
copy drill; listed drill "$NET.$([ -n "${CONTROL:-}" ] && echo 31 || echo 1)" "$NET.32" "$NET.33"; export CACHE_DIRECTORY=$D/drill-cache WATTLEASE_CLUSTER=$D/drill
nft "add table ip cut; add chain ip cut in { type filter hook input priority 0; }; add rule ip cut in ip daddr $NET.20 ip saddr { $NET.2, $NET.3, $NET.4, $NET.10 } drop" || exit 2
asked=$(wl restore b 2>&1 | grep -o -m 1 -e --rehearse) # the operator says that it is for practice only if restore asks
for n in 1 2 3; do bg "drill$n" "$WL" restore b $asked --id $n --data "drill-$n" --cap 190kW; done
bg drill4 "$WL" manager --id 1 --listen "$NET.40:0"; confirm; nodes
wl root list --timeout 20s >/dev/null || unfit "the rehearsal does not run"
most=0; for _ in {1..25}; do sleep 1; s=$(sum); ((s > most)) && most=$s; done
echo "settings of up to $most W under a cap of 120000 W"; ((most <= 120000))
