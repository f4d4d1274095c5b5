#!/bin/bash
# A job is in a backup. After 8 s it gives back seven of its eight nodes, and ends 15 s later. The roots stop before the next reconciliation, and are restored
# with every jobs.db kept. Accounting then dates the resize.
# Right: the job pays no more than about 200 kJ, as after a plain restart (CONTROL=1).
# Wrong: the dates are saved, and it still pays for eight nodes until its end: 460 kJ, with no gap.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/restorelib.sh"
call() { curl -sSf --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "https://$NET.1:7400/v1/jobs/$1" -d "$2" || exit 2; }
now() { date -u +%FT%T.%3NZ; }
up; line='"id": "1", "nodes": "n[01-08]"' started=$(now); wl job start 1 'n[01-08]'
sleep 3; call reconcile "{\"jobs\": [{$line}]}"; wl backup "$D/b" || exit 2
sleep 5; resized=$(now); sleep 15; ended=$(now); wl job end 1; sleep 3
if [ "$CONTROL" ]; then for n in 1 2 3; do stop root$n; root $n; done; else restore_all TERM; fi
sleep 5; call reconcile '{"jobs": []}'
call dates "{\"from\": \"$started\", \"until\": \"$(now)\", \"runs\": [{$line, \"started\": \"$started\", \"ended\": \"$resized\"},
  {\"id\": \"1\", \"nodes\": \"n01\", \"started\": \"$resized\", \"ended\": \"$ended\"}]}"
sleep 20; try job show 1
ms() { date -d "$1" +%s%3N; }; drew=$((20 * ($(ms "$resized") - $(ms "$started")) + 5 * ($(ms "$ended") - $(ms "$resized")) / 2)) # a slow host makes either part longer
wl job show 1 --json | jq -e --argjson drew "$drew" '[.energy_j, .earlier[]?.energy_j] | add < $drew + 40000'
