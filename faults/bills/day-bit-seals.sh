#!/bin/bash
# A cluster has had jobs on 37 days (skew.py shifts the roots' wall clocks), so its first two days are sealed. One bit flips in a sealed day's
# number in one root's jobs.db, and makes it 22 years later. Another root gets a new disk, copies that day, and seals all up to it.
# Every root then deletes all its records, and no job that ends afterwards is recorded or billed. Nothing is logged or set aside.
# Right: the file is found damaged, the records stay and new jobs are billed. CONTROL=1 flips no bit.
. "$(dirname "$0")/../lib/lib.sh"
root() { local n=$1; shift; bg "root$n" python3 "$(dirname "$0")/../lib/skew.py" $((day * 86400)) "$WL" root --id "$n" --data "$D/data-$n" "$@"; }
next() { kill $PID_root1 $PID_root2 $PID_root3; wait $PID_root1 $PID_root2 $PID_root3; ((++day)); for n in 1 2 3; do root $n; done; }
job() { wl job start "$1" n01 --account "$2" --no-wait >/dev/null; wl job end "$1" --no-wait >/dev/null; }
day=0; first=$(($(date +%s) / 86400)); roots
while job "j$day" physics; ((day < 36)); do wl usage >/dev/null; next; done
sleep 8; stop root1
[ "$CONTROL" ] || python3 -c 'import struct, sys; b = open(sys.argv[1], "rb").read(); day = int(sys.argv[2]) # stale pages have copies; only one is live
key = b"ta" + struct.pack(">I", day); assert key in b; open(sys.argv[1], "r+b").write(b.replace(key, b"ta" + struct.pack(">I", day ^ 0x2000)))' "$D/data-1/jobs.db" $first
root 1; sleep 2; stop root2; rm -r "$D/data-2"; root 2; sleep 10
job new biology; sleep 4; bad=0
for id in j10 j35 new; do wl job show $id >/dev/null || bad=1; done
wl usage --since 60d --csv | tee "$D/usage"; grep -q ^biology "$D/usage" || bad=1
wl status | grep -i 'record'; ls "$D"/data-?/*.damaged 2>/dev/null; exit $bad
