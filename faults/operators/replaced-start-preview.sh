#!/bin/bash
# A high job on 32 nodes is announced again on 4 others, which ends its run on the 32. A dry run comes first.
# Right: the preview has the other job gaining, as `job list` then shows (40 to 61 kW, with the nodes that they share). 57e97dd: it leaves the high job on its old nodes too, lists it twice, and says that the other job loses 4%.
# CONTROL=1 ends the high job before.
. "$(dirname "$0")/../lib/lib.sh"
CAP=120kW up; wl job start a 'n[01-32]'; wl job start b 'n[33-64]' --priority high; [ "$CONTROL" ] && wl job end b; sleep 3
try job start b 'n[01-04]' --priority high --dry-run; wl job start b 'n[01-04]' --priority high --dry-run --json >"$D/preview"
wl job start b 'n[01-04]' --priority high; sleep 3; try job list
wl node list 'n[01-32]' --json | python3 -c 'import json, sys
said = [e["after_w"] for e in json.load(open(sys.argv[1]))["preview"]["effects"] if e["job"] == "a"][0]; real = sum(n["draw_w"] for n in json.load(sys.stdin))
print("said", said, "real", real); sys.exit(abs(said - real) > real / 20)' "$D/preview"
