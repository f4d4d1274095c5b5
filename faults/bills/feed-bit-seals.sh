#!/bin/bash
# One bit flips in one root's jobs.db, in the letter that says that an item of its feed is a job. Later another root gets a new disk and copies it.
# It takes the job's id for the number of a sealed day, far ahead, and seals all its days; the other roots follow it up to today.
# Every root deletes every job's record, and no job that ends later that day is billed anywhere. Nothing is logged or set aside.
# Right: the file is found damaged, the old records stay and new jobs are billed. CONTROL=1 flips no bit.
. "$(dirname "$0")/../lib/lib.sh"
job() { wl job start "$1" "$NODES" --account "$2" >/dev/null; sleep 1.5; wl job end "$1" >/dev/null; }
lead() { for _ in $(seq 30); do l=$(leader); [ "$l" = "$1" ] && return; v=PID_root$l; kill -STOP "${!v}"; sleep 0.8; kill -CONT "${!v}"; sleep 1; done; }
up; job 4711 physics; job 4712 physics; sleep 12; stop root1
[ "$CONTROL" ] || python3 -c 'import sys; b = open(sys.argv[1], "rb").read() # stale pages have copies; only one is live
open(sys.argv[1], "r+b").write(b.replace(b"j\x044711", b"k\x044711"))' "$D/data-1/jobs.db"
root 1; sleep 2; stop root2; rm -r "$D/data-2"; root 2; sleep 12
job 4713 biology; sleep 7; bad=0
for n in 1 2 3; do
	lead $n; echo "root $(leader):"; wl job show 4712 >/dev/null || bad=1
	wl usage --csv | tee "$D/usage"; grep -q ^biology "$D/usage" || bad=1
done
wl status | grep -i warning; ls "$D"/data-?/*.damaged 2>/dev/null; exit $bad
