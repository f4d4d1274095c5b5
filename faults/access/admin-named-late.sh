#!/bin/bash
# admin.token is revoked, and nobody names another admin in the cluster file. After an accepted loss no token works, and only then is the file corrected.
# Right (security.md): that needs no restart. CONTROL=1 restarts the roots.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; cd "$D" || exit 2; umask 077
wl token create ana --role admin >ana.token; export WATTLEASE_TOKEN_FILE=$D/ana.token; wl token revoke admin || exit 2
stop root2; stop root3; rm -r data-2 data-3; root 2 --accept-loss --cap 190kW; root 3; sleep 5; wl token whoami && exit 2
sed -i "s/^admin_token_sha256.*/admin_token_sha256: $(tr -d '\n' <ana.token | sha256sum | cut -d' ' -f1)/" c/cluster.yaml
[ -z "$CONTROL" ] || for n in 1 2 3; do stop root$n; root $n; done
sleep 3; wl token confirm
