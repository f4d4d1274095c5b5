#!/bin/bash
# The manager and the agents reach the roots only by other addresses, as behind NAT. Roots 1 and 2 move to new machines, which take over their numbers and their outer addresses.
# Root 3 is then stopped, with the leave of `root can-stop`.
# Right (S6, S16, B5): the machines' cluster file is still right, so no node falls. CONTROL=1 only adds and removes a fourth root. Needs nft and a network namespace.
# Wrong: the two outer addresses are no longer asked. All nodes fall to their floors, and the cache keeps them there through a restart.
# shellcheck source=/dev/null
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -n "$0"
ip link set lo up
source "$(dirname "$0")/../lib/lib.sh"
add() { wl root add "$NET.$2" >/dev/null 2>&1 || exit 2; rm -rf "$D/data-$1" "$D/c/roots/mark-$1"; root "$1"; sleep 4; }
remove() { local pid=PID_root$1; wl root remove "$1" --timeout 30s >/dev/null || exit 2; wait "${!pid}"; }
outer() { nft insert rule ip t c ip daddr "$NET.3$1" dnat to "$NET.$2" || exit 2; }
start() { WATTLEASE_CLUSTER=$D/m bg manager "$WL" manager --id 1 --listen "$NET.10:0"; WATTLEASE_CLUSTER=$D/m agent "$NODES"; }
CAP=150kW roots; copy m; listed "$D/m" "$NET".3{1,2,3}
nft 'add table ip t; add chain ip t c { type nat hook output priority -100; }' || exit 2; for n in 1 2 3; do outer $n $n; done
nft "add chain ip t g { type filter hook output priority -150; }; add rule ip t g ip saddr { $NET.10, $NET.20 } ip daddr $NET.1-$NET.6 drop" || exit 2
start; for _ in {1..20}; do sleep 1; (($(sum) > 145000)) && break; done; (($(sum) > 145000)) || exit 2
add 4 4; [ -n "${CONTROL:-}" ] || for n in 1 2; do remove $n; outer $n $((n + 4)); add $n $((n + 4)); done; remove 4
wl root can-stop 3 || exit 2; stop root3; stop manager; stop agent; start; sleep 15; try status; s=$(sum)
echo "settings of $s W; the floors are 76800 W"; ((s > 145000))
