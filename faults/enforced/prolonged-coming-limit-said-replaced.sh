#!/usr/bin/env bash
# Nodes have a hold, as real ones do. A limit is saved for later, and before its start it is prolonged by an hour.
# Right: nothing has undone the first change, and the limit is met from its start, so that change ends as enforced.
# Wrong: its outcome and the history say that it was replaced before it took effect. CONTROL=1: the nodes have no hold.
source "$(dirname "$0")/../lib/lib.sh"
CAP=190kW hold=never; [[ -z ${CONTROL:-} ]] || hold=0s
up --reclaim-after "$hold"
revision=$(wl limit add dr 120kW --from "$(date -u -d '15 seconds' +%FT%TZ)" --for 1h --json | jq -e .revision) || exit 2
wl limit set dr --for 2h || exit 2
sleep 17; wl history
outcome=$(curl -fsS --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "https://$NET.1:7400/v1/revisions/$revision?wait_ms=10000") || exit 2
echo "$outcome, with settings of $(sum) W"
jq -e .enforced <<<"$outcome"
