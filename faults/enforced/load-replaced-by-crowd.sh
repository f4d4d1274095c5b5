#!/bin/bash
# An operator adds a load of 100kW, under which the floors do not fit, so it waits. The meter of another load goes on sending the same reading: 256 of them, or about 4 minutes at one a second.
# The history and /v1/revisions then say for good that one of those readings replaced the operator's load before it took effect. The load stands, and holds every node at its floor.
# Right (L15, S4): it is replaced only by a lower reading of that load or its removal; here it is enforced once the cap is raised. CONTROL=1 sends 200 readings.
. "$(dirname "$0")/../lib/lib.sh"
CAP=150kW; up --feed 250kW; wl load set cooling 10kW >/dev/null || exit 2
revision=$(wl load set pumps 100kW --reason "new pumps" --no-wait --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["revision"])') || exit 2
for _ in $(seq $([ "$CONTROL" ] && echo 200 || echo 260)); do wl load set cooling 10kW --no-wait >/dev/null 2>&1 || exit 2; done
try cap set 250kW; try load list; try history --who admin
answer=$(curl -sS --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "https://$NET.1:7400/v1/revisions/$revision?wait_ms=3000"); echo "$answer"
grep -q '"enforced":true' <<<"$answer"
