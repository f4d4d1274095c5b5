#!/bin/bash
# A job has 2 nodes in a backup. A list then gives it 8, it runs for 20 s and ends, and its record is saved. The roots are restored with every jobs.db kept,
# and the next list dates its end rightly.
# Right: the record keeps its energy. Wrong: it is "corrected" to the backup's 2 nodes, with no gap. CONTROL=1 only restarts the roots.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/restorelib.sh"
list() { curl -sSf --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "https://$NET.1:7400/v1/jobs/reconcile" -d "$1" || exit 2; }
up; wl job start 1 'n[01-02]'; list '{"jobs": [{"id": "1", "nodes": "n[01-02]"}]}'; sleep 2; wl backup "$D/b" || exit 2; sleep 2
list '{"jobs": [{"id": "1", "nodes": "n[01-08]"}]}'; sleep 20; ended=$(date +%s%3N); wl job end 1; sleep 6; try job show 1
before=$(wl job show 1 --json | jq .energy_j); ((before > 380000)) || exit 2
if [ "$CONTROL" ]; then for n in 1 2 3; do stop root$n; root $n; done; else restore_all TERM; fi
sleep 8; list "{\"jobs\": [], \"ended\": [{\"id\": \"1\", \"ago_ms\": $(($(date +%s%3N) - ended))}]}"
sleep 25; try job show 1
wl job show 1 --json | jq -e ".energy_j > 0.95 * $before"
