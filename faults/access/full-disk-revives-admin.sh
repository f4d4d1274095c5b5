#!/bin/bash
# The first admin token is revoked while the file system of the roots' cluster directory is full. Their data disks have room, so the revocation is saved.
# Room is made a second later, and the roots run on. Then they are restored from an earlier backup, in the same cluster directory.
# Right (X10): a root that has seen that token revoked admits it in no recovery. CONTROL=1 leaves room.
# Wrong: each root tries once to write roots/revoked-*, so the revoked token confirms the restore and is an admin again.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
mkdir "$D/c"; mount -t tmpfs -o size=2m tmpfs "$D/c" || exit 2; trap 'halt; umount "$D/c"; rm -rf "$D" "$RUNTIME_DIRECTORY"' EXIT
up; wl token create ana --role admin --out "$D/ana" && wl backup "$D/b" || exit 2
[ -n "${CONTROL:-}" ] || cat /dev/zero >"$D/c/fill" 2>/dev/null
wl token revoke admin --token-file "$D/ana" || exit 2
sleep 1; rm -f "$D/c/fill"; sleep 6; ls "$D/c/roots"
for n in 1 2 3; do stop "root$n"; rm -rf "$D/data-$n"; done
for n in 1 2 3; do bg "root$n" "$WL" restore --live "$D/b" --id "$n" --data "$D/data-$n" --cap 200kW; done
sleep 2; tail -n 1 "$D/root1.log"
! wl confirm --yes --no-wait
