#!/bin/bash
# In one stopped root's root.db, the first pointer of the log's branch page is made to point at that page. The root then dies of a stack overflow
# or runs out of memory at every start, and the file is never set aside. (Its memory is limited to 3 GB here.)
# Right: the file becomes root.db.damaged, and the root copies the others. CONTROL=1 points at the page after the file's end, and that happens.
. "$(dirname "$0")/../lib/lib.sh"
roots; for i in $(seq 40); do wl cap set $((150 + i))kW --no-wait --reason "$(printf '%0400d' "$i")" >/dev/null; done; stop root3
root 3; sleep 2; stop root3 # a start moves the appended entries into bbolt's pages
python3 - "$D/data-3/root.db" "$CONTROL" <<'P' || exit 2
import struct, sys
f = open(sys.argv[1], "r+b"); b = f.read(); size = struct.unpack_from("<I", b, 24)[0]
top = struct.unpack_from("<Q", b, max((0, size), key=lambda p: struct.unpack_from("<Q", b, p + 64)) + 32)[0] * size
page = struct.unpack_from("<Q", b, b.index(b"log", top) + 3)[0]
assert struct.unpack_from("<QH", b, page * size) == (page, 1), "the log has no branch page"
f.seek(page * size + 24); f.write(struct.pack("<Q", len(b) // size if sys.argv[2] else page))
P
for start in 1 2; do
	(ulimit -d 3000000; exec timeout 20 "$WL" root --id 3 --data "$D/data-3") >"$D/said" 2>&1 & pid=$!; began=$SECONDS
	while kill -0 $pid 2>/dev/null; do wl root list 2>/dev/null | grep -qE '^3 .*(follower|leader)' && { grep damaged "$D/said"; exit 0; }; sleep 0.5; done
	wait $pid; echo "start $start: exit $? after $((SECONDS - began)) s: $(grep -m1 '^fatal' "$D/said")"; grep -m3 -E '^(go.etcd|wattlease/)' "$D/said"
done
ls "$D/data-3"; exit 1
