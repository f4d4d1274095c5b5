#!/bin/bash
# A job starts after a backup and runs for 30 s. Its end notice is lost, and 5 s later the roots stop. They are restored with every jobs.db kept.
# The agents run throughout. A list and accounting then date the job's end.
# Right: the job pays for its 30 s, or 600 kJ, which every file and every agent has. CONTROL=1 has the job end as the roots stop.
# Wrong: its whole run is a gap, for good.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/restorelib.sh"
call() { curl -sSf --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "https://$NET.1:7400/v1/jobs/$1" -d "$2" || exit 2; }
now() { date -u +%FT%T.%3NZ; }
up; call reconcile '{"jobs": []}'; wl backup "$D/b" || exit 2
line='"id": "1", "nodes": "n[01-08]"' started=$(now); wl job start 1 'n[01-08]'
sleep 25; call reconcile "{\"jobs\": [{$line}]}"; sleep 5; ended=$(now) ended_ms=$(date +%s%3N); try job show 1
[ "$CONTROL" ] || sleep 5
restore_all TERM; sleep 5
call reconcile "{\"jobs\": [], \"ended\": [{\"id\": \"1\", \"ago_ms\": $(($(date +%s%3N) - ended_ms))}]}"
call dates "{\"from\": \"$started\", \"until\": \"$(now)\", \"runs\": [{$line, \"started\": \"$started\", \"ended\": \"$ended\"}]}"
sleep 15; try job show 1
wl job show 1 --json | jq -e '.energy_j // 0 | 540000 < . and . < 660000'
