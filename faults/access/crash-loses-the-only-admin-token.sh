#!/usr/bin/env bash
# Needs root, a loop device and xfs_io. The first admin makes an account with `token create --out`, names it for recoveries and revokes admin.token, as operating.md has it. Ten seconds later that machine loses power.
# Right: the command said "saved ... use it with --token-file", and "nobody can show it again", so the file has the token. `backup` does sync its file.
# Wrong: the file was never synced, and is empty. The roots have saved both changes, so the running cluster has no admin or operator left, and nobody can lower its cap without a restore.
# CONTROL=1 runs `sync` on the disk first.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -m "$0"
NODES='n[01-16]'; source "$(dirname "$0")/../lib/lib.sh"; source "$(dirname "$0")/crashlib.sh"
own_disk; CAP=40kW roots
wl token create ana --role admin --out "$D/disk/ana.token" || unfit "no token"
hash=$(tr -d '\n' <"$D/disk/ana.token" | sha256sum); sed -i "s/^admin_token_sha256.*/admin_token_sha256: ${hash%% *}/" "$D/c/cluster.yaml"
wl token revoke admin --token-file "$D/disk/ana.token" || unfit "no revocation"
[[ -z ${CONTROL:-} ]] || sync -f "$D/disk"
sleep 10; crash_disk; mount_again; ls -l "$D/disk/ana.token"
try cap set 30kW --no-wait
wl cap set 30kW --no-wait --token-file "$D/disk/ana.token" || exit 1
