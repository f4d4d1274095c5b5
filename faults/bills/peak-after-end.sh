#!/bin/bash
# Job 1 draws a steady 1.2 kW a node for 6 s. Its end notice is 2 s late and says so, as after an election, and the nodes draw 3.1 kW only after that end.
# Right (past.md: the draw is the job's, and "nothing is billed after a job's end"): its peak is 76.8 kW. Wrong: 198.4 kW. The energy is right.
# CONTROL=1 sends the end on time.
. "$(dirname "$0")/../lib/lib.sh"
printf '%s\n' 0,1200 22,3100 1000,3100 >"$D/trace"
roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; bg agent "$WL" node --name "$NODES" --listen "$NET.20:0" --trace "$D/trace"
late=2000; [ -z "${CONTROL:-}" ] || late=0
until grep -q 'agent started' "$D/agent.log"; do sleep 0.01; done; sleep "$((21600 + late))e-3" & over=$!
wl floor set "$NODES" 3.1kW >/dev/null || exit 2; sleep 15; wl job start 1 "$NODES" --account a >/dev/null || exit 2; wait $over
curl -sSf --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" -H "Wattlease-Waited-Ms: $late" -d '{"id": "1"}' "https://$NET.1:7400/v1/jobs/end" >/dev/null || exit 2
sleep 6; wl job show 1 | grep -E '^(time|energy|gap|draw)'
wl job show 1 --json | python3 -c 'import json, sys; sys.exit(json.load(sys.stdin)["peak_draw_w"] > 80000)'
