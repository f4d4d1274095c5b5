#!/bin/bash
# In a cluster's first half minute a job ends, large lists make the roots take a snapshot, and they all lose power before they have written the job.
# They start from the snapshot. A root that had never saved its running jobs did not note that it had skipped entries.
# Right: `usage` has the job, or names a period that it lacks. The jobs' files are put back as they were 3 s after the start, since the moment is hard to hit. CONTROL=1 leaves them.
. "$(dirname "$0")/../lib/lib.sh"
up; cd "$D" || exit 2
for n in 1 2 3; do cp "data-$n/jobs.db" "early-$n"; done
{ wl job start 7 'n[01-16]' --account physics; sleep 1; wl job end 7; } >/dev/null || exit 2
for round in {1..14}; do
	sleep 0.5
	python3 -c 'import json, sys; print(json.dumps({"jobs": [{"id": "%0100d" % i, "name": sys.argv[1].rjust(250, "x"), "nodes": "n%02d" % (i % 64 + 1)} for i in range(2000)]}))' $round |
		curl -sSf --noproxy '*' --cacert c/ca.pem -H "Authorization: Bearer $(cat c/admin.token)" "https://$NET.$(leader):7400/v1/jobs/reconcile" -d @- -o /dev/null || exit 2
done
sleep 4; kill -KILL "$PID_root1" "$PID_root2" "$PID_root3"; wait "$PID_root1" "$PID_root2" "$PID_root3" 2>/dev/null; rebooted
for n in 1 2 3; do [ -n "$CONTROL" ] || cp "early-$n" "data-$n/jobs.db"; root $n; done
sleep 8; try usage; wl usage --json | grep -qE 'physics|"lost"'
