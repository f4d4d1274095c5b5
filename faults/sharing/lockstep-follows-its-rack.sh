#!/bin/bash
# A rack holds 16 of a job's 64 nodes at 1.5kW. Right: with --lockstep the other 48 get about that too, and all rise once the rack's limit does.
. "$(dirname "$0")/../lib/lib.sh"
up
rack=$(wl device show --json | python3 -c 'import json, sys; print(",".join(sorted(d["node"] for d in json.load(sys.stdin))[:16]))')
wl circuit add rack "$rack" 24kW >/dev/null
try job start wide "$NODES" --lockstep; sleep 3; try job list
paced=$(sum)
wl circuit set rack 50kW >/dev/null; sleep 3
freed=$(sum)
echo "settings sum to $paced W, and then to $freed W"
[ "$paced" -ge 95000 ] && [ "$paced" -le 100000 ] && [ "$freed" -ge 160000 ]
