#!/bin/bash
# After an accepted loss, the named admin's token is replaced as security.md says, and the new one is named in the cluster file ("That needs no restart").
# Before anyone has said `token confirm`, the two new disks are lost again, and that is accepted too. The survivor reads the file only when the tokens
# first come into doubt, so no token works until it is restarted, which no message says.
# Right: the token that the file names confirms. CONTROL=1 confirms the first recovery before the second.
. "$(dirname "$0")/../lib/lib.sh"
lose() { kill -9 "$PID_root2" "$PID_root3"; wait "$PID_root2" "$PID_root3" 2>/dev/null; rm -r data-2 data-3; root 2 --accept-loss --cap 190kW; root 3; sleep 7; }
CAP=190kW; up; cd "$D" || exit 2; umask 077; lose
wl token create ana --role admin >ana.token && wl token revoke admin --token-file ana.token || exit 2
sed -i "s/^admin_token_sha256.*/admin_token_sha256: $(tr -d '\n' <ana.token | sha256sum | cut -d' ' -f1)/" c/cluster.yaml
[ -z "$CONTROL" ] || wl token confirm --token-file ana.token
sleep 1; lose; try root list; wl token confirm --token-file ana.token
