#!/bin/bash
# A job has run for 3 s when all roots crash, and ends at once. After a restore it is in the grants until a list lacks it. A second restore loses that list.
# Right: the job has no node time after the first crash. The grants of the first restore vouch for it, though they only repeat the backup.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/restorelib.sh"
list() { curl -sSf --noproxy '*' --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "https://$NET.1:7400/v1/jobs/reconcile" -d "{\"jobs\": [$1]}" -o /dev/null; }
up; wl job start 1 'n[01-08]' >/dev/null || exit 2
sleep 3; list '{"id": "1", "nodes": "n[01-08]"}' && wl backup "$D/b" >/dev/null || exit 2
restore_all KILL; sleep 20; list '' || exit 2
kill -STOP "$PID_root1" "$PID_root2" "$PID_root3"; rm "$D"/data-*/jobs.db
restore_all KILL; sleep 6; list '' || exit 2
sleep 6; try job show 1
wl usage --json | python3 -c 'import json, sys; sys.exit(json.load(sys.stdin)["rows"][0]["node_s"] > 8 * 10)'
