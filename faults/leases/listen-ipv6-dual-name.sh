#!/bin/bash
# Needs root. The roots' names have both an IPv4 and an IPv6 address, and the roots listen on both. An agent is given an IPv6 `--listen` address.
# 541ef50: it sends only to the roots' IPv4 addresses, which its socket cannot reach. It is never heard, and its nodes stay at their floors for good.
# Right: "`--listen` can give them any address", so the nodes get their watts. CONTROL=1: the names have only their IPv6 addresses.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -nm "$0"
ip link set lo up; . "$(dirname "$0")/../lib/lib.sh"
for i in 1 2 3 20; do ip addr add fd00::$i/128 dev lo nodad || exit 2; done
for i in 1 2 3; do echo "fd00::$i r$i"; [ -n "${CONTROL:-}" ] || echo "$NET.$i r$i"; done >"$D/hosts"; mount --bind "$D/hosts" /etc/hosts || exit 2
wl init "$D/c" --nodes "$NODES" --cap 190kW --roots r1:7401,r2:7402,r3:7403 >/dev/null; for n in 1 2 3; do root $n --create $(first_cap); done; wl token whoami --timeout 30s >/dev/null || exit 2
bg manager "$WL" manager --id 1; bg agent "$WL" node --name "$NODES" --listen '[fd00::20]:0' --demand 2.5kW; sleep 12
s=$(sum); echo "the settings are $s W; the floors are 76800 W"; wl status | grep -E '^(nodes|warning)'; grep WARN "$D/agent.log"
((s > 150000))
