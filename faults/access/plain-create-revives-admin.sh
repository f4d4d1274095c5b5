#!/bin/bash
# The first admin token is revoked. All roots are lost, and rebuilt from a safe copy of the cluster directory with a plain --create. They hear the manager, and begin a recovery.
# Right (S12, X10): they act as after `--create --accept-loss`, so the revoked token does not work from a machine that has no keys. CONTROL=1 gives --accept-loss.
# Wrong: the roots have noted the token as valid in the moment before the recovery, and so vouch for it. It confirms a cap of its own choice.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
up; copy safe; rm -f "$D"/safe/roots/{created,admins}; mkdir "$D/laptop"; cp -p "$D"/c/{cluster.yaml,ca.pem,admin.token} "$D/laptop"
wl token create ana --role admin --out "$D/ana" && wl token revoke admin || exit 2
for n in 1 2 3; do stop "root$n"; done
for n in 1 2 3; do bg "root$n" "$WL" root --create $([ -n "${CONTROL:-}" ] && echo --accept-loss || first_cap "$D/safe") --cluster "$D/safe" --id "$n" --data "$D/new-$n"; done
sleep 6; wl confirm --yes --cap 190kW --feed 190kW --no-wait --cluster "$D/laptop" --timeout 30s; [ $? = 6 ]
