#!/bin/bash
# The manager and the agents reach roots 1 and 2 only by other addresses, as behind NAT, and root 3 by its own. An admin adds two roots beside the first two.
# Root 3 is then stopped, with the leave of `root can-stop`.
# Right (S6, S16, B5): they keep the two roots that they could always reach, and no node falls. CONTROL=1 adds no root. Needs nft and a network namespace.
# Wrong: one address in common makes the other two pass for removed roots. All nodes fall to their floors, though four roots of five are up.
# shellcheck source=/dev/null
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -n "$0"
ip link set lo up
source "$(dirname "$0")/../lib/lib.sh"
CAP=150kW roots; copy m; listed "$D/m" "$NET".{31,32,3}
nft 'add table ip t; add chain ip t c { type nat hook output priority -100; }' || exit 2
for n in 1 2; do nft add rule ip t c ip daddr "$NET.3$n" dnat to "$NET.$n" || exit 2; done
nft "add chain ip t g { type filter hook output priority -150; }; add rule ip t g ip saddr { $NET.10, $NET.20 } ip daddr { $NET.1, $NET.2, $NET.4, $NET.5 } drop" || exit 2
WATTLEASE_CLUSTER=$D/m bg manager "$WL" manager --id 1 --listen "$NET.10:0"; WATTLEASE_CLUSTER=$D/m agent "$NODES"
for _ in {1..20}; do sleep 1; (($(sum) > 145000)) && break; done; (($(sum) > 145000)) || exit 2
[ -n "${CONTROL:-}" ] || for n in 4 5; do wl root add "$NET.$n" >/dev/null || exit 2; root $n; sleep 5; done
wl root can-stop 3 || exit 2; stop root3; sleep 15; try status; s=$(sum)
echo "settings of $s W; the floors are 76800 W"; ((s > 145000))
