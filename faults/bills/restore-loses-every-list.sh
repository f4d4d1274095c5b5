#!/bin/bash
# The backup is older than the first list. A job ends after 3 s, and its notice is lost. All roots crash 15 s later, before the next list. After a restore, a list lacks it and gives no date.
# Right: as with no restore, it has no energy after the last list that had it.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/restorelib.sh"
list() { curl -sSf --noproxy '*' --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "https://$NET.1:7400/v1/jobs/reconcile" -d "{\"jobs\": [$1]}" -o /dev/null; }
up; wl job start 1 'n[01-08]' >/dev/null && wl backup "$D/b" >/dev/null || exit 2
sleep 3; list '{"id": "1", "nodes": "n[01-08]"}' || exit 2
sleep 15; restore_all KILL; list '' || exit 2
sleep 6; try job show 1
wl job show 1 --json | python3 -c 'import json, sys; sys.exit(not 2 < json.load(sys.stdin)["measured_s"] < 8)'
