#!/usr/bin/env bash
# Half of the nodes keep their settings and are silent, so the machine cannot go under 134.4kW. A limit of 150kW is saved for later. Well before its start, a load rises to 70kW.
# Right: the limit then leaves 80kW, so its change is not called enforced.
# Wrong: it is, as if the load had risen only after the limit was applied. CONTROL=1 has the load rise before the limit is saved.
source "$(dirname "$0")/../lib/lib.sh"
rise() { wl load set cooling 70kW --no-wait || exit 2; }
CAP=190kW; roots --when-cut-off keep; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-32]'; agent 'n[33-64]' down; sleep 5
wl load set cooling 1kW || exit 2
stop agentdown
[[ -z ${CONTROL:-} ]] || rise
revision=$(wl limit add dr 150kW --from "$(date -u -d '18 seconds' +%FT%TZ)" --for 1h --json | jq -e .revision) || exit 2
[[ -n ${CONTROL:-} ]] || rise
sleep 22; wl status
outcome=$(curl -fsS --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "https://$NET.1:7400/v1/revisions/$revision") || exit 2
echo "$outcome, with settings of $(sum) W"
jq -e '.enforced | not' <<<"$outcome"
