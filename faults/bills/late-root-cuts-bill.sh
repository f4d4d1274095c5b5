#!/bin/bash
# One root is down while a job starts on 32 nodes. After 12 s, 24 of them crash and an operator says `node off`; the job goes on with 8. The root returns, by a snapshot.
# It knows only the 8 nodes, so its record has no gap, and on every root it replaces the true one, which has a small gap where the 24 were silent.
# Right: the bill has at least the energy that `job show` gave while the job ran. 541ef50: about 60% of it, on 8 nodes, with no gap. CONTROL=1 stops no root.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-24]' 1; agent 'n[25-64]' 2; sleep 3
away=$(($(leader) % 3 + 1)); [ "$CONTROL" ] || stop root$away
wl job start 7 'n[01-32]' --account ana >/dev/null; sleep 12; stop agent1
until wl node off 'n[01-24]' >/dev/null 2>&1; do sleep 1; done
python3 -c 'import json; print(json.dumps({"jobs": [{"id": "7", "nodes": "n[25-32]"}] + [{"id": "%0120d" % i, "nodes": "elsewhere"} for i in range(4000)]}))' >"$D/list"
for _ in $(seq 28); do # hours of other traffic in brief, so that the log is cut
  curl -sS --noproxy '*' --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "https://$NET.$(leader):7400/v1/jobs/reconcile" -d "@$D/list" >/dev/null; sleep 0.7
done
[ "$CONTROL" ] || root $away; sleep 7
energy() { wl job show 7 --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["energy_j"])'; }
try job show 7; before=$(energy); wl job end 7 >/dev/null; sleep 10; try job show 7; try usage --csv
echo "energy while it ran: $before J; billed: $(energy) J"; (($(energy) >= before))
