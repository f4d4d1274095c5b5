#!/bin/bash
# The first admin token is revoked, and a backup is taken. All roots are lost, and that backup is restored in a safe copy of the cluster directory, with --new-tokens.
# Right (X10; security.md: with "mostly copies", "the token alone gets 401"): the revoked token does not work from a machine that has no keys. CONTROL=1 restores an earlier backup with no --new-tokens.
# Wrong: the revoked token is the only admin, and needs neither the roots' word nor their keys.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
roots; copy safe; mkdir "$D/laptop"; cp -p "$D"/c/{cluster.yaml,ca.pem,admin.token} "$D/laptop"
wl backup "$D/early" && wl token create ana --role admin --out "$D/ana" && wl token revoke admin && wl backup "$D/late" --token-file "$D/ana" || exit 2
how=("$D/late" --new-tokens); [ -z "${CONTROL:-}" ] || how=("$D/early")
for n in 1 2 3; do stop "root$n"; done
for n in 1 2 3; do bg "root$n" "$WL" restore --live "${how[@]}" --cluster "$D/safe" --id "$n" --data "$D/new-$n" --cap 200kW; done
sleep 3; wl confirm --yes --no-wait --cluster "$D/laptop" --timeout 30s; [ $? = 6 ]
