#!/usr/bin/env bash
# Builds all that a guest boots from into a directory: vmlinux, meter.aml and root.cpio.
# The root has busybox, this machine's systemd and dpkg, and wattlease as its .deb installs it.
set -euo pipefail
out=$(realpath "$1")
cd "$(dirname "$0")"
umask 022

kernel=$(./kernel.sh)
modules=$(echo "$kernel"/lib/modules/*)
release=${modules##*/}
root=$out/root

# add copies files of this machine to the same place in the guest, with the libraries that they need.
add() {
	{
		printf '%s\n' "$@"
		ldd "$@" 2>/dev/null | grep -o '\s/[^ ]*' || true
	} | xargs -n 1 | sort -u | xargs cp --parents --dereference --remove-destination -t "$root"
}

mkdir -p "$root"/{usr/{bin,sbin,lib,lib64},dev,proc,sys,run,tmp,root,etc/{default,modprobe.d,modules-load.d},var/{tmp,lib/dpkg/{info,updates}}}
ln -s usr/{bin,sbin,lib,lib64} "$root"
cp -r testdata/root/. "$root"
cp "$(command -v busybox)" "$root/bin"
busybox --list | grep -vx 'busybox\|reboot\|poweroff\|halt' | xargs -I{} ln -s busybox "$root/bin/{}"
add /lib/systemd/systemd{,-journald,-shutdown} /bin/{sh,systemctl,journalctl,systemd-sysusers} \
	/usr/bin/{dpkg,dpkg-deb,dpkg-split,tar,install} /sbin/ldconfig
add /lib/systemd/system/{{sysinit,basic,multi-user,sockets,network,network-online,shutdown,umount,final,reboot}.target,systemd-{journald{.service,.socket},reboot.service}}

dpkg-query -W -f 'Package: ${Package}\nStatus: ${Status}\nVersion: ${Version}\nArchitecture: amd64\nMaintainer: -\nDescription: -\n\n' \
	systemd libc6:amd64 >"$root/var/lib/dpkg/status"

iasl -vs -p "$out/meter" testdata/meter.asl

# Unpacking the kernel here saves each guest half of its boot.
packed=$kernel/boot/vmlinuz-$release
start=$(LC_ALL=C grep -abo 7zXZ "$packed" | awk -F: 'NR == 1 { print $1 }')
xz --decompress --single-stream < <(tail -c "+$start" "$packed") >"$out/vmlinux"

cp -r testdata/hardware "$out"
make -s -C "$kernel/usr/src/linux-headers-$release" M="$out/hardware" CONFIG_DEBUG_INFO_BTF_MODULES= modules
install -D -t "$root/lib/modules/$release" "$out/hardware/hardware.ko"
for module in qemu_fw_cfg acpi_power_meter intel_rapl_common virtio{,_ring,_pci,_pci_legacy_dev,_pci_modern_dev,_net} {,net_}failover; do
	find "$modules" -name "$module.ko" -exec cp -t "$root/lib/modules/$release" {} +
done
busybox depmod -b "$root" "$release"

CGO_ENABLED=0 go build -o "$root/usr/bin/lessee" ./testdata/lessee
../build.sh "$out/dist"
cp "$out"/dist/*.deb "$root/root"
dpkg-deb --fsys-tarfile "$out"/dist/*.deb | tar -x --keep-directory-symlink -C "$root"

# The kernel's first root cannot be moved, as systemd's sandboxes need, so the guest's is a mount inside it.
mkdir "$out/first"
mv "$root" "$out/first"
cat >"$out/first/init" <<'END'
#!/root/usr/bin/busybox sh
/root/usr/bin/busybox mount --bind /root /root && cd /root && usr/bin/busybox mount --move . / && exec usr/bin/busybox chroot . /init
END
chmod +x "$out/first/init"
(cd "$out/first" && find . | cpio --quiet -o -H newc -R 0:0 >../root.cpio)
