#!/bin/bash
# recovery.md's "Restoring" runs `restore` as the user wattlease, also on machines that have never run a root: two of them in "From three roots to five",
# and all after a loss of the machines. Nothing has made /var/lib/wattlease there. The package does not, and only "Starting a new cluster" has `install -d`.
# Right: the steps work as written, so either that section or the package makes the directory. CONTROL=1 makes it. Start this in the project's root.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; wl backup "$D/b" >/dev/null || exit 2; halt
MADE=$CONTROL; { sed -n '/^## Restoring/,/^## After/p' docs/recovery.md | grep -q 'install -d' || grep -rqs /var/lib/wattlease packaging/nfpm.yaml packaging/scripts packaging/lib/tmpfiles.d; } && MADE=1
chmod 755 "$D"; cp "$WL" "$D/wl"; chown -R nobody "$D/c" "$D/b"; export D MADE
# /var/lib is empty only in this mount namespace, and nobody stands for the user wattlease.
unshare -m bash -c 'mount -t tmpfs -o mode=755 none /var/lib || exit 2; [ -z "$MADE" ] || install -d -o nobody -m 700 /var/lib/wattlease
	for n in 1 2 3; do timeout 30 setpriv --reuid nobody --regid nogroup --clear-groups "$D/wl" restore --live "$D/b" --id $n --cap 190kW --exit & pids+=($!); done
	for pid in "${pids[@]}"; do wait $pid || exit 1; done'
