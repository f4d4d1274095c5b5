#!/bin/bash
# One follower is stopped for maintenance, long enough to catch up from a snapshot. Meanwhile a job `guest` shares the nodes of
# job `long` for 20 s. The follower never learns of `guest`, and gives `long` all the time before its nodes came back to it. That
# record has the smaller gap, so it replaces the right one on every root: the 20 s are billed to both accounts.
# Right: all bills together are what the nodes drew. CONTROL=1 stops no root.
source "$(dirname "$0")/../lib/lib.sh"
up
l=$(leader); f=$((l % 3 + 1))
wl job start long 'n[01-64]' --account long >/dev/null; sleep 7
[ -n "$CONTROL" ] || stop "root$f"
wl job start guest 'n[01-64]' --account guest >/dev/null; sleep 20; wl job end guest >/dev/null
# What a large machine logs in a minute or two: lists of jobs on other machines, too old to end anything.
python3 -c 'import json; print(json.dumps({"as_of": 1, "jobs": [{"id": str(i), "name": "x" * 250, "nodes": "other"} for i in range(3000)]}))' >"$D/list"
for ((i = 0; i < 16; i++)); do
	curl -sS --noproxy '*' --cacert "$D/c/ca.pem" "https://$NET.$l:7400/v1/jobs/reconcile" -d "@$D/list" -o /dev/null \
		-H @<(printf 'Authorization: Bearer %s' "$(cat "$D/c/admin.token")"); sleep 0.8
done
[ -n "$CONTROL" ] || root "$f"
sleep 25; wl job end long >/dev/null; sleep 10
try job show long
wl usage --json | python3 -c '
import json, sys
rows = {r["name"]: r for r in json.load(sys.stdin)["rows"]}
drawn, billed = 2500 * rows["long"]["node_s"], sum(r["energy_j"] for r in rows.values())
print(f"the nodes drew {drawn:.0f} J; billed are {billed} J:", {name: r["energy_j"] for name, r in rows.items()})
sys.exit(billed > 1.02 * drawn)'
