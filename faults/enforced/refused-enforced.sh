#!/bin/bash
# A refused `load set` or job start answers with a revision, and /v1/revisions/N then calls that revision "enforced". The operator's
# refused load is not in the history either. Right: 404, as for a refused cap (CONTROL=1).
. "$(dirname "$0")/../lib/lib.sh"
call() { curl -sS -m 5 --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "https://$A$1" "${@:2}"; }
up; A=$(wl root list | awk '$3 == "leader" { print $2 }') bad=0
check() { local refusal progress; refusal=$(call "$1" -d "$2"); progress=$(call "/v1/revisions/$(grep -o '"revision":[0-9]*' <<<"$refusal" | cut -d: -f2)")
  echo "$1 $2"; echo "  $refusal"; echo "  $progress"; grep -q '"status":404' <<<"$progress" || bad=1; }
check /v1/cap '{"cap_w": 1000}'
if [ -z "${CONTROL:-}" ]; then
  check /v1/loads/set '{"name": "cooling", "load_w": 80000, "if_revision": 1}'
  check /v1/loads/set '{"name": "cooling", "load_w": 80000, "fallback_w": 90000}'
  check /v1/jobs/start '{"id": "1", "nodes": "x[1-8]"}'
fi
try history
exit $bad
