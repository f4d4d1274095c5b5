#!/bin/bash
# The two followers cannot reach each other, but both reach the leader, so the cluster works. An operator asks whether the leader may be stopped, and stops it if so.
# Right (S6, M8): `root can-stop` and /restartz say no, or else no node falls. CONTROL=1 leaves the cut out. Needs nft and a network namespace.
# Wrong: `can-stop` says no, but /restartz answers 200. The two that are left elect nobody, and every node falls to its floor.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -n "$0"
ip link set lo up
source "$(dirname "$0")/../lib/lib.sh"
root() { local n=$1; shift; bg "root$n" setpriv --regid "400$n" --clear-groups "$WL" root --id "$n" --data "$D/data-$n" "$@"; } # the group tells its packets apart
CAP=150kW up; L=$(leader); a=$((L % 3 + 1)); b=$((a % 3 + 1)); (($(sum) > 145000)) || exit 2
[ -n "$CONTROL" ] || nft "add table ip t; add chain ip t c { type filter hook output priority 0; }
	add rule ip t c meta skgid 400$a ip daddr $NET.$b drop; add rule ip t c meta skgid 400$b ip daddr $NET.$a drop" || exit 2
sleep 6; try root list; try status; [ "$(leader)" = "$L" ] || exit 2
ready=$(curl -s -o /dev/null -w '%{http_code}' --cacert "$D/c/ca.pem" "https://$NET.$L:7400/restartz"); echo "/restartz: $ready"
wl root can-stop "$L" || [ "$ready" = 200 ] || exit 0
stop "root$L"; sleep 8; try root list; s=$(sum); echo "settings of $s W; the floors are 76800 W"; ((s > 145000))
