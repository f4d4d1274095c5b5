#!/bin/bash
# Needs root. The roots are restarted with new marks, on a file system that is full; their data disks have room. An empty file can still be made there, but never written.
# Each root starts, and then never saves anything: no root leads, and the nodes stay at their floors.
# Right: "If it cannot be created the root warns" and goes on unvouched, or "if it exists and cannot be written, the root does not start". CONTROL=1 leaves room.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -m "$0"
. "$(dirname "$0")/../lib/lib.sh"
mkdir "$D/etc"; mount -t tmpfs -o size=64k tmpfs "$D/etc"; trap 'halt; umount "$D/etc"; rm -rf "$D"' EXIT
CAP=190kW; up; [ -n "$CONTROL" ] || cat /dev/zero >"$D/etc/fill" 2>/dev/null
for n in 1 2 3; do stop root$n; rm "$D/c/roots/mark-$n" "$D/root$n.log"; done; rebooted; for n in 1 2 3; do root $n --mark "$D/etc/mark-$n"; done; sleep 12
try root list; grep -E 'WARN|ERROR' "$D/root1.log" | head -3; s=$(sum); echo "settings of $s W; the floors are 76800 W"
((s > 150000)) || ! kill -0 "$PID_root1"
