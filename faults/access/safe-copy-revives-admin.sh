#!/bin/bash
# admin.token is revoked. Then every root's machine is lost, and built again from the copy of the cluster directory that was put away after `init`.
# That copy names the revoked token, and has no note of the revocation.
# Right (X6): the revoked token does not work. CONTROL=1 keeps the cluster directory, with its notes.
. "$(dirname "$0")/../lib/lib.sh"
wl init "$D/c" --nodes "$NODES" --cap 190kW --roots "$NET.1,$NET.2,$NET.3" >/dev/null; cp -a "$D/c" "$D/safe"
for n in 1 2 3; do root $n --create $(first_cap); done
(umask 077; wl token create ana --role admin --timeout 30s >"$D/ana.token"); wl token revoke admin --token-file "$D/ana.token" || exit 2; sleep 1
for n in 1 2 3; do stop root$n; done; rm -r "$D"/data-?; [ -n "$CONTROL" ] || { rm -r "$D/c/roots"; cp -a "$D/safe/roots" "$D/c/"; }
for n in 1 2 3; do root $n --create --accept-loss --cap 100kW; done
! wl token whoami --timeout 5s
