#!/bin/bash
# Needs root. Each root has a network namespace. Root 3 is 200 ms away each way (DELAY), and 220 from root 2, within the 300 that docs/reference/promises.md allows; the others are near.
# The cluster is restored from a backup. All roots run and `root list` is well, but `usage`, `backup` and `job show` of an ended job fail for good with
# "still copying the other roots' records; start any root that is down": they need an answer from every root, and wait 300 ms for it.
# Right: they work within 30 s. CONTROL=1 makes root 3 100 ms away.
. "$(dirname "$0")/../lib/farlib.sh"
CAP=190kW; up
{ wl job start A 'n[01-16]' --account ana; sleep 2; wl job end A; sleep 2; wl backup "$D/b"; } || exit 2
for n in 1 2 3; do stop root$n; rm -r "$D/data-$n"; done
for n in 1 2 3; do at $n restore --live "$D/b" --cap 190kW; done; confirm; sleep 30
try root list; try status; try job show A
wl usage && wl backup "$D/b2" || exit 1
