#!/bin/bash
# Two jobs share a tight cap, one high and one low. A dry run of a list that swaps their priorities says that no job would lose or gain; made, it moves 40kW from one to the other.
# Right: the preview lists both jobs, as that of `job priority` does, or says that it cannot tell. CONTROL=1 previews and makes the swap with /v1/jobs/priority.
. "$(dirname "$0")/../lib/lib.sh"
CAP=120kW; up; wl job start 1 'n[01-32]' --priority high >/dev/null; wl job start 2 'n[33-64]' >/dev/null; sleep 4
call() { curl -sS --noproxy '*' --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "https://$NET.1:7400/v1/jobs/$path" -d "$1"; }
path=reconcile body='"jobs": [{"id": "1", "nodes": "n[01-32]", "priority": "low"}, {"id": "2", "nodes": "n[33-64]"}]'
[ "$CONTROL" ] && path=priority body='"id": "1", "priority": "low"'
try job list; call "{$body, \"dry_run\": true}" | tee "$D/preview"; call "{$body}"; sleep 4; try job list
grep -qE '"job":"1"|"note"' "$D/preview"
