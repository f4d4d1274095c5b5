#!/bin/bash
# The first admin token is revoked while root 3 is down. The machines of roots 1 and 2 are lost, and rebuilt from the safe copy of the cluster directory. Root 3 accepts the loss.
# Right (X10; security.md: with "mostly copies", "the token alone gets 401"): the revoked token does not work from a machine that has no keys. CONTROL=1 loses only the data directories.
# Wrong: the rebuilt roots note the token as valid while they replay root 3's log, and so vouch for it. It confirms the recovery.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
wl init "$D/c" --nodes "$NODES" --cap 190kW --roots "$NET.1,$NET.2,$NET.3" >/dev/null
mkdir "$D/laptop"; cp -p "$D"/c/{cluster.yaml,ca.pem,admin.token} "$D/laptop"
for n in 1 2 3; do copy "own$n"; copy "safe$n"; root "$n" --create $(first_cap "$D/own$n") --cluster "$D/own$n"; done
wl token create ana --role admin --out "$D/ana" --timeout 30s || exit 2
sleep 1; stop root3; wl token revoke admin --token-file "$D/ana" --timeout 30s || exit 2
sleep 1; stop root1; stop root2; rm -r "$D"/data-[12]; rebooted
from=safe; [ -z "${CONTROL:-}" ] || from=own
for n in 1 2; do root "$n" --cluster "$D/$from$n"; done
root 3 --cluster "$D/own3" --accept-loss --cap 100kW
sleep 6; wl confirm --yes --no-wait --cluster "$D/laptop" --timeout 30s; [ $? = 6 ]
