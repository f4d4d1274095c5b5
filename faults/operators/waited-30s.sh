#!/bin/bash
# A job runs for 5 s on 32 nodes. Its scheduler cannot reach the roots for 30 s, and then sends the end with Wattlease-Waited-Ms, as docs/reference/api.md says and as the CLI does.
# The record is dated rightly. But the nodes heard of the end just over 30 s after that date, which the roots take for a wrong clock, so they take nothing off.
# Right: 5 s of 80kW, about 400 kJ. 541ef50: 2,800 kJ in a job of 5 s, with no gap. CONTROL=1 is cut off for 28 s.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; waited=$((CONTROL ? 28 : 30))
wl job start 7 'n[01-32]' --account ana >/dev/null; sleep $((5 + waited))
curl -sS --noproxy '*' --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" -H "Wattlease-Waited-Ms: ${waited}000" "https://$NET.1:7400/v1/jobs/end" -d '{"id": "7"}'
sleep 12; try job show 7; try usage --csv
wl usage --csv | awk -F, '$1 == "ana" && $4 < 1.01 * 2500 * $3 { ok = 1 } END { exit !ok }'
