#!/bin/bash
# A job starts after a backup, runs for 40 s, and is then suspended, for which Slurm sends no notice. 4 s later, before the next list, the roots are stopped.
# The backup is restored with every jobs.db kept, and the agents keep running. The job is cancelled, a list lacks it, and accounting dates its suspension and its end.
# Right (O4): a kept jobs.db preserves the energy since the backup, so the bill has about the 40 s that it had before. CONTROL=1 suspends the job 1 s into the outage instead.
# Wrong: the file's copy reaches 4 s past the run's true end, so all of it is dropped, and the agents are not asked. The bill goes from 800 kJ to nothing.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/restorelib.sh"
energy() { wl job show 1 --json | jq '[.energy_j, .earlier[]?.energy_j] | add // 0'; }
tell() { curl -sSf --noproxy '*' --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "https://$NET.1:7400/v1/jobs/$1" -d "$2" -o /dev/null || exit 2; }
now() { date -u +%FT%T.%3NZ; }
up; tell reconcile '{"jobs": []}'; wl backup "$D/b" >/dev/null || exit 2
from=$(now); sleep 1; started=$(now); wl job start 1 'n[01-08]' >/dev/null || exit 2
sleep 30; tell reconcile '{"jobs": [{"id": "1", "nodes": "n[01-08]"}]}'; sleep 10
had=$(energy); ((had > 600000)) || exit 2
suspended=$(now); sleep 4
for n in 1 2 3; do stop root$n; done; sleep 1; [ -z "$CONTROL" ] || suspended=$(now)
sleep 3; restore_all TERM 2>/dev/null; sleep 4; ended=$(now); sleep 2
tell reconcile '{"jobs": []}'
tell dates "{\"from\": \"$from\", \"until\": \"$(now)\", \"runs\": [{\"id\": \"1\", \"nodes\": \"n[01-08]\", \"started\": \"$started\", \"ended\": \"$ended\", \"suspended\": [{\"from\": \"$suspended\", \"until\": \"$ended\"}]}]}"
sleep 20; try job show 1; has=$(energy); echo "before the outage: $had J; in the end: $has J"
((has >= had * 9 / 10))
