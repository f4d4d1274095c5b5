#!/bin/bash
# The manager and the agents know the roots by other addresses than the roots use among themselves, and cannot reach the roots' own network. An admin adds a fourth root.
# Then the leader's process restarts, and later the manager and the agents. With HOW=upgrade those two run 0.6.0 until that restart.
# Right (S16, B5, O9): they keep the three roots that they can reach, and no node falls. CONTROL=1 adds no root. Needs nft and a network namespace.
# Wrong: the learned list takes the place of the cluster file's. At the next election or restart all nodes fall to their floors, and the cache keeps them there through restarts.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -n "$0"
ip link set lo up
source "$(dirname "$0")/../lib/lib.sh"
CAP=150kW roots; copy m; listed "$D/m" "$NET".3{1,2,3}
nft 'add table ip t; add chain ip t c { type nat hook output priority -100; }' || exit 2
for n in 1 2 3; do nft add rule ip t c ip daddr "$NET.3$n" dnat to "$NET.$n" || exit 2; done
nft "add chain ip t g { type filter hook output priority -150; }; add rule ip t g ip saddr { $NET.10, $NET.20 } ip daddr $NET.1-$NET.4 drop" || exit 2
start() { WATTLEASE_CLUSTER=$D/m bg manager "$WL" manager --id 1 --listen "$NET.10:0"; WATTLEASE_CLUSTER=$D/m agent "$NODES"; }
if [ "$HOW" = upgrade ]; then WL=$FORMAT6 start; else start; fi
for _ in {1..20}; do sleep 1; (($(sum) > 145000)) && break; done; (($(sum) > 145000)) || exit 2
[ -n "$CONTROL" ] || { wl root add "$NET.4" >/dev/null 2>&1 || exit 2; root 4; }
sleep 8; L=$(leader); stop "root$L"; root "$L"; sleep 10; try root list; first=$(sum)
stop manager; stop agent; start; sleep 12; try status; second=$(sum)
echo "settings of $first W after the election, and of $second W after a restart of the manager and the agents; the floors are 76800 W"
((first > 145000 && second > 145000))
