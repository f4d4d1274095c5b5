#!/bin/bash
# An operator reaches the roots only at other addresses, as through NAT or a tunnel. The roots were once restored. After a power cut, only root 1 comes back.
# Right (S7): `root list` needs no majority, so it shows root 1 as recovering, and says what that waits for. CONTROL=1 does not restore.
# Wrong: it calls root 1 missing, with a timeout at an address that the operator's file does not have.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c "ip link set lo up; exec bash '$0'"
# shellcheck source=/dev/null
for lib in lib restorelib; do source "$(dirname "$0")/../lib/$lib.sh"; done
nft "add table ip t; add chain ip t wall { type filter hook output priority -200; }; add chain ip t nat { type nat hook output priority -100; }
	add rule ip t wall meta skgid 4242 ip daddr $NET.1-$NET.3 drop" || exit 2
for n in 1 2 3; do nft "add rule ip t nat ip daddr $NET.5$n dnat to $NET.$n" || exit 2; done
outside() { CACHE_DIRECTORY=$D/own-cache setpriv --regid 4242 --clear-groups "$WL" "$@" --cluster "$D/outside"; }
up; copy outside; listed "$D/outside" "$NET".5{1,2,3}; wl backup "$D/b" || exit 2
[ -n "${CONTROL:-}" ] || restore_all TERM
outside cap || exit 2
for n in 1 2 3; do stop root$n; done; rebooted; root 1; sleep 3
outside root list | tee "$D/list"; grep -q '^1 .*recovering' "$D/list"
