#!/bin/bash
# After a backup, n65 is added, and later leaves the site: its key is revoked, and it is removed and switched off. The backup is restored.
# The manual says to "repeat every revocation", but `revoke-key n65` is refused, as the roots do not know the name. (After --create --accept-loss that is
# so for every machine that has left.) The revoked key is then valid again: it has a floor reserved, and a lease once the name is used again.
# Right: the revocation can be repeated, and the key gets nothing. CONTROL=1 takes the backup after n65 was added.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; cd "$D" || exit 2
{ wl backup b; wl node-key n65; wl node add n65; [ -z "$CONTROL" ] || wl backup b; wl node revoke-key n65; wl node remove n65; wl node off n65 --timeout 40s; } >/dev/null || exit 2
for n in 1 2 3; do stop root$n; rm -r "data-$n"; done
for n in 1 2 3; do bg root$n "$WL" restore --live b --id $n --data "data-$n" --cap 190kW; done
sleep 2; try node revoke-key n65 --no-wait; wl token confirm --gone n65 --timeout 20s >/dev/null || exit 2; confirm; sleep 16
wl node add n65; agent n65 2; sleep 6; try node list n65
wl device show n65 --json | python3 -c 'import json, sys; sys.exit(json.load(sys.stdin)[0]["setting_w"] > 1200)'
