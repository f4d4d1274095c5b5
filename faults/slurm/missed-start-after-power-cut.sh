#!/bin/bash
# A job's start notice is lost, and all roots then lose power, before any has written its book of jobs: in a cluster's first 30 s. The next list dates that start.
# Right (slurm.md, "a start was missed"): its time until the list is a run that nobody measured. Wrong: that time is in no record, with no gap, as noteSkip sets Known to the restart.
# CONTROL=1 first lets the cluster run for 32 s.
. "$(dirname "$0")/../lib/lib.sh"
list() { curl -sSf --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" -d "$1" "https://$NET.1:7400/v1/jobs/reconcile" >/dev/null || exit 2; }
up; [ -z "${CONTROL:-}" ] || sleep 32
list '{"jobs": []}'; sleep 2; began=$(date +%s%3N); sleep 5
for n in 1 2 3; do v=PID_root$n; kill -9 "${!v}"; wait "${!v}" 2>/dev/null; done; rebooted; for n in 1 2 3; do root $n; done
wl token whoami --timeout 30s >/dev/null; sleep 3
list '{"jobs": [{"id": "1", "nodes": "n[01-08]", "account": "a"}], "started": [{"id": "1", "ago_ms": '$(($(date +%s%3N) - began))'}]}'
sleep 2; wl job end 1 >/dev/null; sleep 2; wl usage --csv
wl usage --json | python3 -c 'import json, sys; u = json.load(sys.stdin); sys.exit(u["rows"][0]["node_s"] < 8 * 9 and not u.get("lost"))'
