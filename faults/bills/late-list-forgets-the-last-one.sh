#!/bin/bash
# As restore-loses-every-list, but the first list comes 2 s after the restore, when the roots have read their files.
# Right: the job keeps its energy up to the last list that had it. Wrong: that time is a gap too.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/restorelib.sh"
list() { curl -sSf --noproxy '*' --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "https://$NET.1:7400/v1/jobs/reconcile" -d "{\"jobs\": [$1]}" -o /dev/null; }
up; wl job start 1 'n[01-08]' >/dev/null && wl backup "$D/b" >/dev/null || exit 2
sleep 3; list '{"id": "1", "nodes": "n[01-08]"}' || exit 2
sleep 15; restore_all KILL; sleep 2; list '' || exit 2
sleep 6; try job show 1
wl job show 1 --json | python3 -c 'import json, sys; sys.exit(not 2 < json.load(sys.stdin)["measured_s"] < 8)'
