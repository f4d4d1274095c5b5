#!/bin/bash
# High-priority job a has an enforced minimum of 2.8kW, and the cap has room for it. A low-priority job with a maximum of 1.3kW then starts on half of its nodes.
# Right: the minimum holds, or the maximum is refused as the minimum would be in the other order, or status warns. CONTROL=1 starts the second job on other nodes.
# Wrong: the shared nodes fall to 1.3kW, and nothing says that the minimum is unmet.
source "$(dirname "$0")/../lib/lib.sh"
CAP=160kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; bg agent "$WL" node --name "$NODES" --listen "$NET.20:0" --demand 3.1kW; sleep 3
lowest() { wl device show 'n[01-32]' --json | jq 'map(.setting_w) | min'; }
wl job start a 'n[01-32]' --priority high --min 2.8kW || exit 2; sleep 3; (($(lowest) >= 2800)) || exit 2
try job start b "$([ "$CONTROL" ] && echo 'n[33-48]' || echo 'n[17-32]')" --priority low --max 1.3kW; sleep 15
wl status | tee "$D/status"; wl job list; wl why n17; wl why a; echo "the lowest setting of job a is $(lowest) W"
(($(lowest) >= 2800)) || grep -q minimums_unmet "$D/status"
