#!/bin/bash
# No fault. A long job shares its node with 70 short ones, one after another, and then has it alone for 12 s. The roots keep 64
# tallies for each of a job's nodes and drop all later ones, so the rest of the long job, however long, is billed to nobody.
# Right: a node's energy counts once, so the gap is only the time of the short jobs. CONTROL=1 has 50 short jobs.
source "$(dirname "$0")/../lib/lib.sh"
up
wl job start long n01 --account long >/dev/null
for ((i = 0; i < (${#CONTROL} ? 50 : 70); i++)); do
	wl job start "s$i" n01 --account short >/dev/null; sleep 0.2; wl job end "s$i" >/dev/null; sleep 0.2
done
sleep 12; wl job end long >/dev/null; sleep 2
try job show long
wl usage --json | python3 -c '
import json, sys
rows = {r["name"]: r for r in json.load(sys.stdin)["rows"]}
drawn, billed = 2500 * rows["long"]["node_s"], sum(r["energy_j"] for r in rows.values())
print(f"n01 drew {drawn:.0f} J during the long job, and all jobs together have {billed} J")
sys.exit(billed < 0.9 * drawn)'
