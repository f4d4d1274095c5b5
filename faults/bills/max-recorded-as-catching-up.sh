#!/bin/bash
# An operator holds 8 nodes at 1.8 kW with `node set --max` (operating.md's own example), under a cap with room to spare. A job runs on them for 12 s.
# While it runs, `why` says "hardware" and `job list` counts no throttled node.
# Right: its record agrees, or names the maximum. cf1896d: `job show`, `why` and `usage` say that it was throttled all the time by `catching_up`
# ("nothing bound, and the watts were on their way"), and count energy as withheld. CONTROL=1 leaves the maximum as it is.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; [ "$CONTROL" ] || wl node set 'n[01-08]' --max 1.8kW
wl job start 1 'n[01-08]' --account fluids; sleep 12; try why 1; try job list; wl job end 1; sleep 3; try why 1; try usage
wl job show 1 --json | python3 -c 'import json, sys; sys.exit(sum(h["seconds"] for h in json.load(sys.stdin)["throttled_by"] if h["code"] == "catching_up") > 2)'
