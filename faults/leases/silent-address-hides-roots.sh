#!/bin/bash
# Needs root. Each root's name has an IPv4 and an IPv6 address. A firewall drops all that is sent to the IPv4 ones.
# Right: the nodes get their watts, as the roots and the CLI get through. CONTROL=1 drops nothing.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -nm "$0"
ip link set lo up
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
for i in 1 2 3; do ip addr add fd00::$i/128 dev lo nodad || exit 2; echo "fd00::$i r$i"; echo "$NET.$i r$i"; done >"$D/hosts"; mount --bind "$D/hosts" /etc/hosts || exit 2
[ -n "${CONTROL:-}" ] || nft "add table ip cut; add chain ip cut in { type filter hook input priority 0; }; add rule ip cut in ip daddr $NET.0/24 drop" || exit 2
wl init "$D/c" --nodes "$NODES" --cap 190kW --roots r1:7451,r2:7452,r3:7453 >/dev/null; for n in 1 2 3; do root $n --create $(first_cap); done; wl token whoami --timeout 30s || exit 2
bg manager "$WL" manager --id 1; bg agent "$WL" node --name "$NODES" --demand 2.5kW; sleep 15
s=$(sum); echo "the settings are $s W; the floors are 76800 W"; wl status; cat "$D/agent.log"; ((s > 150000))
