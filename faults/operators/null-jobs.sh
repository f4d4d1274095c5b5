#!/bin/bash
# A hook whose query failed sends a list that is null. Right: a refusal, and the job runs on. An empty list may end it.
. "$(dirname "$0")/../lib/lib.sh"
up; wl job start 7 'n[01-32]' >/dev/null
curl -sS --noproxy '*' --cacert "$D/c/ca.pem" "https://$NET.$(leader):7400/v1/jobs/reconcile" -H "Authorization: Bearer $(cat "$D/c/admin.token")" -d '{"jobs": null}'
try job list; wl job list | grep -q '^7 '
