#!/bin/bash
# Half of a job's nodes fail and are said to be off; the job goes on. One follower then gets a new disk. It learns of the job from a
# snapshot, takes it to have always had 32 nodes, and so sees no gap. Its record replaces the right one on every root: the energy
# that the other 32 nodes were measured to draw is lost, and the job is said to have had 32 nodes and no gap.
# Right: the record has all that was measured. CONTROL=1 replaces no disk.
source "$(dirname "$0")/../lib/lib.sh"
roots
bg manager "$WL" manager --id 1 --listen "$NET.10:0"
agent 'n[01-32]'; agent 'n[33-64]' 2; sleep 3
l=$(leader); f=$((l % 3 + 1))
wl job start 4711 'n[01-64]' >/dev/null
# What a large machine logs in a minute or two: lists of jobs on other machines, too old to end anything.
python3 -c 'import json; print(json.dumps({"as_of": 1, "jobs": [{"id": str(i), "name": "x" * 250, "nodes": "other"} for i in range(3000)]}))' >"$D/list"
fill() { for ((i = 0; i < 16; i++)); do
	curl -sS --noproxy '*' --cacert "$D/c/ca.pem" "https://$NET.$l:7400/v1/jobs/reconcile" -d "@$D/list" -o /dev/null \
		-H @<(printf 'Authorization: Bearer %s' "$(cat "$D/c/admin.token")"); sleep 0.8
done; }
sleep 30; stop agent2; sleep 2; wl node off 'n[33-64]' >/dev/null || exit 2; fill
[ -n "$CONTROL" ] || { stop "root$f"; rm -r "$D/data-$f"; root "$f"; }
sleep 10
wl job show 4711 --json >"$D/running"; wl job end 4711 >/dev/null; sleep 10
try job show 4711
wl job show 4711 --json | python3 -c '
import json, sys
running, ended = json.load(open(sys.argv[1])), json.load(sys.stdin)
print("while it ran:", running["energy_j"], "J on", running["nodes"], "nodes; afterwards:", ended["energy_j"], "J on", ended["nodes"], "nodes, gap", ended["gap_s"])
sys.exit(ended["energy_j"] < running["energy_j"])' "$D/running"
