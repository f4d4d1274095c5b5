#!/bin/bash
# Root 1 is cut off. admin.token leaks and is revoked, and ana's hash is put in every root's cluster file, as security.md says. Then the other two disks are
# lost, the cut ends, and the loss is accepted as roots.md says, with --accept-loss on "any one root". Root 1 never restarted, so it still trusts the old
# hash: the revoked token works before any confirmation, confirms the recovery itself, and makes a new admin. ana gets 401.
# Right: the revoked token changes nothing. CONTROL=1 restarts root 1 too.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -n "$0" "$@"
ip link set lo up
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; cd "$D" || exit 2; umask 077
wl token create ana --role admin >ana.token; sleep 1
nft "add table ip cut; add chain ip cut in { type filter hook input priority 0; }; add rule ip cut in ip daddr $NET.1 drop; add rule ip cut in ip saddr $NET.1 drop" || exit 2
sleep 2; wl token revoke admin --token-file ana.token || exit 2
sed -i "s/^admin_token_sha256.*/admin_token_sha256: $(tr -d '\n' <ana.token | sha256sum | cut -d' ' -f1)/" c/cluster.yaml; sleep 12
kill -9 "$PID_root2" "$PID_root3"; wait "$PID_root2" "$PID_root3" 2>/dev/null; rm -r data-2 data-3; nft delete table ip cut
[ -z "$CONTROL" ] || { stop root1; root 1; }
root 2 --accept-loss --cap 190kW; root 3; sleep 6; try root list; try token whoami --token-file ana.token
! wl token confirm --token-file c/admin.token || { try token create thief --role admin --token-file c/admin.token; exit 1; }
