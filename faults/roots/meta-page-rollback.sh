#!/bin/bash
# A lowering is saved on roots 1 and 2 while root 3 is down. In a power cut one bit of root 2's newest bbolt meta page flips. bbolt falls back on the page before, so the
# file passes every check, one write old, and is not called damaged. The marks are copies, and root 1 is slow to return, so root 2 is started with --without 1,
# as `root list` advises: no disk is an old copy. The saved lowering is lost for good, though one disk of three was damaged and root 1 comes back whole.
# Right: root 2's file is damaged and its disk lost, so the roots wait for root 1. CONTROL=1 flips nothing.
. "$(dirname "$0")/../lib/lib.sh"
roots; stop root3; sleep 2
try cap set 100kW; sleep 0.5
kill -9 "$PID_root1" "$PID_root2"; sleep 0.5; rebooted
for n in 1 2 3; do cp "$D/c/roots/mark-$n" "$D/mark"; mv "$D/mark" "$D/c/roots/mark-$n"; done # the cluster directory is deployed again
[ -z "${CONTROL:-}" ] && python3 -c 'import struct, sys; f = open(sys.argv[1], "r+b"); b = f.read(8192)
at = max((0, 4096), key=lambda p: struct.unpack_from("<Q", b, p + 64)) + 40; f.seek(at); f.write(bytes([b[at] ^ 1]))' "$D/data-2/root.db"
root 2; root 3; sleep 2; try root list
stop root2; root 2 --without 1; sleep 3
root 1; sleep 3; try root list; ls "$D/data-2"; try cap
wl cap | grep -q '^cap *100kW'
