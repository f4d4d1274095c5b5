#!/bin/bash
# Job 1 draws a steady 1.2 kW for 6 s. Its nodes hear of its end 0.7 s late, as during an election or when hundreds of jobs end together, and their draw moves only after that end.
# Right (past.md: a gap needs a node that heard "seconds late while its draw swung"): it is billed, with a gap of under 1 s. Wrong: all 6 s are a gap.
# The agent joins one later reading to the long steady stretch, and surely() in joblog/fit.go then drops all of that. CONTROL=1 sends the end on time.
. "$(dirname "$0")/../lib/lib.sh"
printf '%s\n' 0,3100 7,1300 14,3100 21,1300 28,3100 35,1300 42,3100 49,1200 57,1450 57.2,2200 57.4,3100 1000,3100 >"$D/trace"
roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; bg agent "$WL" node --name "$NODES" --listen "$NET.20:0" --trace "$D/trace"
late=700; [ -z "${CONTROL:-}" ] || late=0
until grep -q 'agent started' "$D/agent.log"; do sleep 0.01; done; sleep "$((56900 + late))e-3" & over=$!
wl floor set "$NODES" 3.1kW >/dev/null || exit 2; sleep 50; wl job start 1 "$NODES" --account a >/dev/null || exit 2; wait $over
curl -sSf --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" -H "Wattlease-Waited-Ms: $late" -d '{"id": "1"}' "https://$NET.1:7400/v1/jobs/end" >/dev/null || exit 2
sleep 6; wl job show 1 | grep -E '^(time|energy|gap|draw)'
wl job show 1 --json | python3 -c 'import json, sys; sys.exit(json.load(sys.stdin)["gap_s"] >= 1)'
