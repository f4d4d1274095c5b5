#!/bin/bash
# Root 2 has an IPv6 address and the others IPv4, which `init` accepts; agents listen on every address, by default. The lead passes between the two families,
# and then the nodes reboot, each at the address that it always had. Each is taken for a second machine of its own name, as the new leader sees another source address:
# 76.8kW stays reserved twice until an operator says `node off --spare`, and again after later reboots. A node with two networks should do the same.
# Right (C24, C19): 64 machines have 64 floors reserved; or `init` refuses such roots. CONTROL=1: all roots are IPv4.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -n "$0"
. "$(dirname "$0")/../lib/lib.sh"; ip link set lo up || exit 2
wl init "$D/c" --nodes "$NODES" --cap 190kW --roots "127.0.0.1:7501,$([ -n "$CONTROL" ] && echo 127.0.0.1 || echo '[::1]'):7502,127.0.0.1:7503" 2>&1 >/dev/null | grep -i ipv && exit 0
[ -d "$D/c" ] || unfit "init failed"
lead() { for _ in $(seq 20); do l=$(leader); [[ $l =~ ^$1$ ]] && return; [ -n "$l" ] && { stop root$l; root $l; }; sleep 1; done; exit 2; }
for n in 1 2 3; do root $n --create $(first_cap); done; wl token whoami --timeout 30s >/dev/null; lead 2
bg manager "$WL" manager --id 1; bg agent "$WL" node --name "$NODES"; sleep 3; lead '[13]'
stop agent; rm -r "${D:?}/dev"; bg agent "$WL" node --name "$NODES"; sleep 15
wl status | grep -E '^(floors|nodes|warning)' | cut -c1-170; echo "settings of $(sum) W under a cap of 190000 W"; wl status --json | grep -q '"floors_w":76800'
