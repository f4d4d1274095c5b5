#!/bin/bash
# After a backup, an operator's token leaks and is revoked. The backup is restored by the runbook (HOW=accept: two disks are
# lost, and the third's root was down at the revocation). The revoked token works again, and raises a lowered cap.
# Right: a token that may have been revoked changes nothing until an admin has confirmed it. CONTROL=1 revokes before the backup.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; (umask 077; wl token create ana --role operator >"$D/ana" 2>/dev/null)
[ -n "$CONTROL" ] && wl token revoke ana >/dev/null
wl backup "$D/b" >/dev/null; sleep 1; stop root1
[ -z "$CONTROL" ] && try token revoke ana; try token whoami --token-file "$D/ana"
for n in 2 3; do stop root$n; rm -r "$D/data-$n"; done
if [ "$HOW" = accept ]; then root 1 --accept-loss --cap 190kW; root 2; root 3
else rm -r "$D/data-1"; for n in 1 2 3; do bg root$n "$WL" restore --live "$D/b" --id $n --data "$D/data-$n" --cap 190kW; done; fi
sleep 20; try cap set 120kW; wl status | grep warning
try cap set 190kW --token-file "$D/ana"; wl cap --json | grep -q '"cap_w":120000'
