#!/bin/bash
# All data disks are lost, and there is no backup. Two roots still have their own cluster directories; the third has a copy. The cluster is created again with --accept-loss.
# Right (security.md: with "mostly their own cluster directories", the file's token "works as usual"): admin.token works, whichever root leads first. CONTROL=1 copies no directory.
# Wrong: the first leader decides alone. If it is the one with the copy, the token, which was never revoked, is dropped for good.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
wl init "$D/c" --nodes "$NODES" --cap 190kW --roots "$NET.1,$NET.2,$NET.3" >/dev/null
for n in 1 2 3; do copy "etc-$n"; root "$n" --cluster "$D/etc-$n" --create $(first_cap "$D/etc-$n"); done; wl token whoami --timeout 30s >/dev/null || exit 2
for round in $(seq 14); do
	sleep 1; for n in 1 2 3; do stop "root$n"; rm -rf "$D/data-$n"; done
	copied=$((round % 3 + 1)); [ -n "${CONTROL:-}" ] || { rm -rf "$D/etc-$copied"; copy "etc-$copied"; }
	for n in 1 2 3; do root "$n" --cluster "$D/etc-$n" --create --accept-loss --cap 150kW; done
	wl token whoami --timeout 30s >/dev/null; code=$?; echo "root $copied has the copy, root $(leader) leads, and whoami exits $code"
	((code == 0)) || exit 1; confirm
done
