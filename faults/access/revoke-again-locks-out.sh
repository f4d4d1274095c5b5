#!/bin/bash
# admin.token was revoked after the backup. The roots' machines are lost, and the backup is restored with the safe copy of the cluster directory. The manual says to
# start with admin.token and to "revoke again each token that had been revoked". That revocation is saved, though the other admin's token is unconfirmed:
# no token works any more, so nobody can confirm, and all nodes stay at their floors.
# Right (X6): it is refused, or some admin can still confirm. CONTROL=1 confirms first.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; copy safe; (umask 077; wl token create ana --role admin >"$D/ana" 2>/dev/null); wl backup "$D/b" >/dev/null; wl token revoke admin --token-file "$D/ana" >/dev/null || exit 2
for n in 1 2 3; do stop root$n; rm -r "$D/data-$n"; done; rm -r "$D/c"; mv "$D/safe" "$D/c"
for n in 1 2 3; do bg root$n "$WL" restore --live "$D/b" --id $n --data "$D/data-$n" --cap 190kW; done
wl token list --timeout 20s || exit 2; [ -z "$CONTROL" ] || wl token confirm; try token revoke admin
wl token confirm || wl token confirm --token-file "$D/ana"
