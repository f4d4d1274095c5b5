#!/bin/bash
# Job a has one GPU on each of 8 nodes, and is in a backup. Then b runs beside it with three and ends, and c starts with one. The roots are restored with every jobs.db kept.
# Right: no job pays more than its share, and b keeps its bill.
# shellcheck source=/dev/null
for lib in lib restorelib; do . "$(dirname "$0")/../lib/$lib.sh"; done
call() { curl -sSf --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "https://$NET.1:7400/v1/jobs/$1" -d "$2" >/dev/null || unfit "$1 failed"; }
line() { echo "{\"id\": \"$1\", \"account\": \"$1\", \"nodes\": \"n[01-08]\", \"shares\": [{\"gpus\": $2}]}"; }
mark() { times+=("$EPOCHREALTIME"); }
up; call start "$(line a 1)"; mark; sleep 3; wl backup "$D/b" || unfit "no backup"
call start "$(line b 3)"; mark; sleep 12; call end '{"id": "b"}'; mark
call start "$(line c 1)"; sleep 15; restore_all TERM
sleep 8; call reconcile "{\"jobs\": [$(line a 1), $(line c 1)]}"; sleep 8; call end '{"id": "a"}'; call end '{"id": "c"}'; mark
sleep 8; for job in a b c; do try job show $job; done
wl usage --json | python3 -c 'import json, sys
a, b, c, end = map(float, sys.argv[1:]); paid = {r["name"]: r["energy_j"] for r in json.load(sys.stdin)["rows"]}
due = {"a": b - a + (c - b) / 4 + (end - c) / 2, "b": (c - b) * 3 / 4, "c": (end - c) / 2}
parts = {job: round(paid[job] / 20000 / due[job], 3) for job in due}; print("of their shares they paid", parts)
sys.exit(max(parts.values()) > 1.02 or parts["b"] < 0.95)' "${times[@]}"
