#!/usr/bin/env bash
# Needs root, a loop device and xfs_io. `init` runs on the admin's machine, the roots get their files and create the cluster, and 10 s later the admin's machine loses power.
# Right: `init` said "Created", so its directory is whole. admin.token and ca.key are on no other machine.
# Wrong: nothing was synced, and every file is empty. The cluster runs, and nobody has a token for it.
# CONTROL=1 runs `sync` on the disk first.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare -m "$0"
NODES='n[01-16]'; source "$(dirname "$0")/../lib/lib.sh"; source "$(dirname "$0")/crashlib.sh"
own_disk; wl init "$D/disk/halcyon" --nodes "$NODES" --cap 40kW --roots "$NET.1,$NET.2,$NET.3" >/dev/null || unfit "init failed"
mkdir "$D/c"; cp -a "$D"/disk/halcyon/{cluster.yaml,ca.pem,roots} "$D/c"
for n in 1 2 3; do root $n --create; done; wl token whoami --cluster "$D/disk/halcyon" --timeout 30s || unfit "the roots do not serve"
[[ -z ${CONTROL:-} ]] || sync -f "$D/disk"
sleep 10; crash_disk; mount_again
echo "empty files: $(find "$D/disk/halcyon" -type f -empty | wc -l) of $(find "$D/disk/halcyon" -type f | wc -l)"
wl token whoami --cluster "$D/disk/halcyon" && [[ -z $(find "$D/disk/halcyon" -type f -empty) ]] || exit 1
