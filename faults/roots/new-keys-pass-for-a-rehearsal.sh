#!/bin/bash
# Manager and agents reach the roots through NAT. The cluster was once restored. It is then made anew by `init`, with all new keys, on other machines behind the same outer addresses, and each machine gets the new files.
# Right (roots.md: a change of all keys clears the epoch; no rehearsal has new keys): the nodes get their watts. CONTROL=1 does not restore.
# Wrong: the cached list of roots outlives the keys, so the new cluster is taken for a rehearsal, and all nodes stay at their floors.
# shellcheck source=/dev/null
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -n "$0"
ip link set lo up
for lib in lib restorelib; do source "$(dirname "$0")/../lib/$lib.sh"; done
outside() {
	nft 'add table ip t; flush table ip t; add chain ip t c { type nat hook output priority -100; }' || exit 2
	for n in 1 2 3; do nft add rule ip t c ip daddr "$NET.3$n" dnat to "$NET.$1$n" || exit 2; done
	copy m; listed "$D/m" "$NET".3{1,2,3}
	bg manager "$WL" manager --cluster "$D/m" --id 1 --listen "$NET.1$1:0"; bg agent "$WL" node --cluster "$D/m" --name "$NODES" --listen "$NET.2$1:0" --demand 2.5kW
}
roots; outside; sleep 2; wl backup "$D/b" || exit 2; [ -n "${CONTROL:-}" ] || restore_all TERM; sleep 6
halt; rebooted; rm -r "$D"/{c,m,data-?}
wl init "$D/c" --nodes "$NODES" --cap 150kW --roots "$NET.41,$NET.42,$NET.43" >/dev/null; for n in 1 2 3; do root $n --create $(first_cap); done
outside 4; sleep 12; tail -n 2 "$D/manager.log"; s=$(sum); echo "settings of $s W; the floors are 76800 W"; ((s > 145000))
