#!/bin/bash
# The leader is restarted, as in an upgrade, while it sends a backup with 40,000 records of jobs. Needs curl.
# Right: a backup that is cut off ends as a failed transfer, as it does when the leader is killed. So curl fails or has a whole file.
# 541ef50: the answer is 200 and ends cleanly. `curl --fail` exits 0 with a file that cannot be restored.
. "$(dirname "$0")/../lib/lib.sh"
call() { curl -sS --fail --http1.1 --cacert "$D/c/ca.pem" -H @<(echo "Authorization: Bearer $(cat "$D/c/admin.token")") "https://$NET.$n:7400$1" "${@:2}"; }
up; n=$(leader)
for round in $(seq 20) 0; do python3 -c 'import json, os, sys; r = int(sys.argv[1])
print(json.dumps({"jobs": [{"id": str(r * 2000 + i), "name": os.urandom(100).hex(), "nodes": "n%02d" % (i % 64 + 1)} for i in range(2000 if r else 0)]}))' $round >"$D/list"
  call /v1/jobs/reconcile -d @"$D/list" -o /dev/null || exit 2; sleep 0.5
done; sleep 8
for _ in 1 2 3; do
  n=$(leader); rm -f "$D/file"; call /v1/backup -o "$D/file" & fetching=$!
  until [ -s "$D/file" ] || ! kill -0 $fetching 2>/dev/null; do sleep 0.01; done
  [ -n "$CONTROL" ] || { stop "root$n"; root "$n"; }
  if wait $fetching; then echo "curl: exit 0, $(wc -c <"$D/file") bytes"; wl restore "$D/file" --dry-run || exit 1; fi
  sleep 5
done
