#!/bin/bash
# The agents of eight machines are killed and started again at another free port, three times. A copy behind NAT would send the same addresses.
# Right: no machine but the 64 is counted, and the eight have leases. Wrong: each restart reserves eight more floors.
. "$(dirname "$0")/../lib/lib.sh"
CAP=140kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[09-64]'; agent 'n[01-08]' s; sleep 3
for wait in 0.05 1 6; do kill -KILL "$PID_agents"; wait "$PID_agents" 2>/dev/null; agent 'n[01-08]' s; sleep $wait; done
wl device show 'n[01-08]' --json | jq -e 'length == 8 and all(.setting_w > 1200)' || exit 1
wl status | grep -E '^(floors|warning)' | tee "$D/said"; grep -q '^floors *76.8kW' "$D/said" && ! grep -q twins "$D/said" && within 5 status_is '.answering == 64'
