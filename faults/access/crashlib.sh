# shellcheck shell=bash
# Sourced after lib.sh, in a mount namespace. `own_disk` mounts a file system at $D/disk, and `crash_disk` leaves on it what a power cut would. FS=xfs is the other kind.
own_disk() {
	mkdir "$D/disk"; trap 'halt; umount "$D/disk"; rm -rf "$D" "$RUNTIME_DIRECTORY"' EXIT
	{ truncate -s 320M "$D/image" && "mkfs.${FS:-ext4}" -q "$D/image" && mount -o loop "$D/image" "$D/disk"; } || unfit "no file system"
}
# The journal is committed, as it is every 5 s, but no page that is still dirty is written. The kernel keeps those for 30 s.
crash_disk() { xfs_io -x -c 'shutdown -f' "$D/disk" || unfit "no crash"; }
mount_again() { { umount "$D/disk" && mount -o loop "$D/image" "$D/disk"; } || unfit "the disk does not come back"; }
