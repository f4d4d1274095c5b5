#!/bin/bash
# The cluster directory is backed up. On two later days, with the roots stopped, that backup is copied over it with `cp -a`. The data directories are not touched.
# With HOW=upgrade it is copied back only once, but was taken under 0.4.0, before the upgrade.
# Right (S9): a copied mark is ignored, so the roots go on with their cap of 150kW. CONTROL=1 leaves the last copy out.
# Wrong: the old marks are believed. All three whole disks count as lost, no root leads, and the operator is told to restore or accept a loss.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
if [ "${HOW:-}" = upgrade ]; then WL=$FORMAT4 roots; else roots; fi
sleep 1; cp -a "$D/c" "$D/backup"
day() {
	wl cap set 160kW --no-wait && wl cap set 150kW --no-wait || exit 2
	sleep 1; for n in 1 2 3; do stop root$n; done
	[ -n "$1" ] || cp -a "$D/backup/." "$D/c"
	for n in 1 2 3; do root $n; done; sleep 3
}
day "${HOW:-}"; day "${CONTROL:-}"
wl root list; wl cap | grep '^cap  *150kW'
