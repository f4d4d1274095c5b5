#!/bin/bash
# A job starts after a backup and runs for 30 s. Its end notice comes 3 s late, and its record is saved. A power cut then restarts the agents, and the roots
# are restored with every jobs.db kept. Accounting dates the end.
# Right: the job keeps its energy, all of it or less those 3 s. Wrong: the date turns the whole record into a gap. CONTROL=1 sends no date.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/restorelib.sh"
call() { curl -sSf --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "https://$NET.1:7400/v1/jobs/$1" -d "$2" || exit 2; }
now() { date -u +%FT%T.%3NZ; }
up; call reconcile '{"jobs": []}'; wl backup "$D/b" || exit 2; sleep 2
line='"id": "1", "nodes": "n[01-08]"' started=$(now); wl job start 1 'n[01-08]'
sleep 15; call reconcile "{\"jobs\": [{$line}]}"; sleep 15; ended=$(now); sleep 3; wl job end 1; sleep 6; try job show 1
stop agent; agent "$NODES"
restore_all TERM; sleep 8; call reconcile '{"jobs": []}'; try job show 1
[ "$CONTROL" ] || call dates "{\"from\": \"$started\", \"until\": \"$(now)\", \"runs\": [{$line, \"started\": \"$started\", \"ended\": \"$ended\"}]}"
sleep 25; try job show 1; try usage
wl job show 1 --json | jq -e '.energy_j > 560000'
