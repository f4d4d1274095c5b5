#!/bin/bash
# One follower is stopped in order, as for an upgrade. 30 s later a guest shares a job's nodes for 8 s and ends, and the follower is started again just then.
# Right (J2, J12): a node's energy counts once, so the bills add up to what the machine drew, within 1%. 57e97dd: the follower hears the job's new tally before it has caught up,
# bills the job for the guest's time too, and its record wins on every root. It is guest-billed-twice with no fault. It is a race: vary AFTER. CONTROL=1 stops no root.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW up; wl job start long 'n[01-64]' --account long; sleep 4; away=$(($(leader) % 3 + 1))
[ "$CONTROL" ] || stop root$away
sleep 30; wl job start guest 'n[01-64]' --account guests; sleep 8; wl job end guest; sleep "${AFTER:-0}"
[ "$CONTROL" ] || root $away
sleep 12; wl job end long; sleep 8; try job show long; try usage --csv
wl usage --json | python3 -c 'import json, sys
rows = {r["name"]: r for r in json.load(sys.stdin)["rows"]}; billed, drawn = sum(r["energy_j"] for r in rows.values()), 2500 * rows["long"]["node_s"]
print("billed", billed, "J of", round(drawn), "drawn"); sys.exit(abs(billed - drawn) > 0.01 * drawn)'
