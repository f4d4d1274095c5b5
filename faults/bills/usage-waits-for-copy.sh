#!/bin/bash
# Version 0.2.0, in $FORMAT2, records 400,000 jobs, and its roots are upgraded. Each converts its file, and then reads all of the others' again.
# Right: `usage` answers within its 10 s, once a root leads. But it fails until the leader has read another root's records to their end. CONTROL=1 records 10,000.
NEW=$WL WL=$FORMAT2 NODES='n[001-400]'; . "$(dirname "$0")/../lib/lib.sh"
CAP=1MW; roots
list() { python3 -c 'import json, sys; print(json.dumps({"jobs": [{"id": "%s-%d" % (sys.argv[1], i), "nodes": "n%03d" % (i % 400 + 1)} for i in range(int(sys.argv[2]))]}))' "$@" |
	curl -sS --noproxy '*' --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "https://$NET.1:7400/v1/jobs/reconcile" -d @- -o /dev/null; }
lists=40; [ -z "$CONTROL" ] || lists=1
for n in $(seq $lists); do list "$n" 10000; sleep 0.3; done; list last 0; sleep 10; try usage
for n in 1 2 3; do stop root$n; done; WL=$NEW; for n in 1 2 3; do root $n; done
wl token whoami --timeout 30s >/dev/null || exit 2; began=$SECONDS
wl usage && exit; wl usage --timeout 30s; echo "that was after $((SECONDS - began)) s"; exit 1
