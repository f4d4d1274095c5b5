#!/bin/bash
# A job is in a backup. It runs for 5 s, is suspended for 4 s, runs for 20 s and ends, and its record is saved. The roots are restored with every jobs.db kept,
# and the agents run throughout. Accounting then dates the suspension.
# Right: the job pays for its 25 s at 20kW, as it does after a plain restart (CONTROL=1). Wrong: all after the suspension becomes a gap, and it pays 100 kJ for 500.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/restorelib.sh"
call() { curl -sSf --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "https://$NET.1:7400/v1/jobs/$1" -d "$2" || exit 2; }
now() { date -u +%FT%T.%3NZ; }
up; call reconcile '{"jobs": []}'
line='"id": "1", "nodes": "n[01-08]", "account": "ana"' started=$(now); wl job start 1 'n[01-08]' --account ana
sleep 2; wl backup "$D/b" || exit 2; sleep 3; suspended=$(now); sleep 4; resumed=$(now); sleep 20; ended=$(now); wl job end 1; sleep 6; try job show 1
if [ "$CONTROL" ]; then for n in 1 2 3; do stop root$n; root $n; done; else restore_all TERM; fi
sleep 8; call reconcile '{"jobs": []}'
call dates "{\"from\": \"$started\", \"until\": \"$(now)\", \"runs\": [{$line, \"started\": \"$started\", \"ended\": \"$ended\", \"suspended\": [{\"from\": \"$suspended\", \"until\": \"$resumed\"}]}]}"
sleep 20; try job show 1; try usage
wl usage --json | jq -e 'any(.rows[]; .name == "ana" and .energy_j > 460000 and .energy_j < 540000)'
