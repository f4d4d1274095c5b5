#!/bin/bash
# admin.token is revoked, and ana's hash is put in every root's cluster file, as security.md says. Later two disks are lost, and the loss is
# accepted as roots.md says: empty roots in their place, and "any one root" with --accept-loss. The surviving root, which never restarted, leads
# and still has the old hash, so ana gets 401, no token at all works, and all nodes stay at their floors. The refusal does not say to restart it.
# Right: the token that the cluster file names can confirm. CONTROL=1 restarts the survivor too.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; cd "$D" || exit 2; umask 077
wl token create ana --role admin >ana.token; export WATTLEASE_TOKEN_FILE=$D/ana.token; wl token revoke admin || exit 2
sed -i "s/^admin_token_sha256.*/admin_token_sha256: $(tr -d '\n' <ana.token | sha256sum | cut -d' ' -f1)/" c/cluster.yaml; sleep 1
stop root2; stop root3; rm -r data-2 data-3; [ -z "$CONTROL" ] || { stop root1; root 1; }
root 2 --accept-loss --cap 190kW; root 3; sleep 5; try root list; wl token confirm
