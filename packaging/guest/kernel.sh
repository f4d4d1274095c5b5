#!/usr/bin/env bash
# Prints the directory that holds Debian's kernel and its headers for the guest, and fetches them
# first if need be. They are only unpacked, so nothing changes how this machine boots.
set -euo pipefail

dir=${XDG_CACHE_HOME:-$HOME/.cache}/wattlease/guest-kernel
if [[ ! -d $dir ]]; then
	mkdir -p "$(dirname "$dir")"
	work=$(mktemp -d "$dir.XXXXXX")
	trap 'rm -rf "$work"' EXIT
	cd "$work"

	# Debian's archive keeps only its latest kernels, so the package lists say which one to take.
	needs() { LC_ALL=C apt-cache depends "$1" | awk -v name="^$2" '$1 == "Depends:" && $2 ~ name { print $2 }'; }
	headers=$(needs linux-headers-amd64 linux-headers)
	mapfile -t tools < <(needs "$headers" 'linux-(headers|kbuild)')
	apt-get -qq -o APT::Sandbox::User="$(id -un)" download "${headers/headers/image}" "$headers" "${tools[@]}" >&2
	for package in *.deb; do
		dpkg-deb --extract "$package" tree
	done
	sed -i "s|include /usr/src/|include $dir/usr/src/|" "tree/usr/src/$headers/Makefile"
	mv -T tree "$dir" || [[ -d $dir ]] # another run may have been quicker
fi
echo "$dir"
