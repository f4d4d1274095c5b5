#!/bin/bash
# A job starts after a backup. It runs for 8 s, is suspended for 15 s, and is cancelled. The roots stop before the next reconciliation, and are restored
# with every jobs.db kept. Accounting then dates the suspension.
# Right: the job pays for no more than its 8 s, within 2 s, as after a plain restart (CONTROL=1).
# Wrong: the dates are saved, and the job still pays for all 23 s, with no gap.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/restorelib.sh"
call() { curl -sSf --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "https://$NET.1:7400/v1/jobs/$1" -d "$2" || exit 2; }
now() { date -u +%FT%T.%3NZ; }
up; call reconcile '{"jobs": []}'; wl backup "$D/b" || exit 2
line='"id": "1", "nodes": "n[01-08]"' started=$(now); wl job start 1 'n[01-08]'
sleep 3; call reconcile "{\"jobs\": [{$line}]}"
sleep 5; suspended=$(now); sleep 15; ended=$(now); wl job end 1; sleep 3
if [ "$CONTROL" ]; then for n in 1 2 3; do stop root$n; root $n; done; else restore_all TERM; fi
sleep 5; call reconcile '{"jobs": []}'
call dates "{\"from\": \"$started\", \"until\": \"$(now)\", \"runs\": [{$line, \"started\": \"$started\", \"ended\": \"$ended\", \"suspended\": [{\"from\": \"$suspended\", \"until\": \"$ended\"}]}]}"
sleep 20; try job show 1
wl job show 1 --json | jq -e '[.measured_s, .earlier[]?.measured_s] | add < 10.5'
