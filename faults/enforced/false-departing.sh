#!/bin/bash
# No fault. On `bmc` devices, while a meter's readings rise for a few seconds, `status` names healthy nodes under
# devices_departing ("the devices do not follow what was granted ... look for another program that sets their limits").
# Every write lands on time; each is only followed by a newer grant before it does.
# Right: only a device that takes no writes, or draws beyond its grant, is named. CONTROL=1 sends the same reading each time.
CAP=140kW; source "$(dirname "$0")/../lib/lib.sh"
up --device bmc; sleep 4
for ((i = 0; i < 60; i++)); do
	wl load set cooling "$((i * (${#CONTROL} ? 0 : 600) + 10000))W" --no-wait >/dev/null
	sleep 0.1
	wl status --json >>"$D/status"
done
python3 - "$D/status" <<'PY'
import json, sys
all = [json.loads(line) for line in open(sys.argv[1])]
named = [(s, w) for s in all for w in s["warnings"] if w["code"] == "devices_departing"]
print(len(named), "of", len(all), "answers name devices as departing")
for s, w in sorted(named, key=lambda x: -x[0]["enforced_w"])[:1]: print(w["text"], "\nenforced_w", s["enforced_w"], "under a cap of", s["cap_w"])
sys.exit(bool(named))
PY
