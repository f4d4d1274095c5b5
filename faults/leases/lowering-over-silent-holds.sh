#!/bin/bash
# Nodes keep their settings when cut off, and the agents of eight are paused. The cap is lowered twice, and the leader and the manager are replaced.
# Right: a cap that has room for the eight is enforced within 5 s. One that has none names them, as status and why do, and is enforced once they are off.
. "$(dirname "$0")/../lib/lib.sh"
CAP=140.8kW; roots --when-cut-off keep; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[09-64]'; agent 'n[01-08]' s; sleep 4
(($(sum) > 140000)) || exit 2
wl job start j 'n[01-16]'; kill -STOP "$PID_agents"
wl cap set 100kW --wait 5s && (($(sum) <= 100000)) || exit 1
led=$(leader); stop "root$led"; crash manager; bg manager "$WL" manager --id 2 --listen "$NET.10:0"
wl cap set 80kW --wait 12s; (($? == 5)) || exit 1
wl status | tee "$D/status"; wl why j | tee "$D/why"; echo "settings of $(sum) W"
grep -q 'waits for n\[01-08\]$' "$D/status" && grep -q silent_nodes_hold "$D/status" && grep -q 'node off' "$D/why" && grep -q 'for silent nodes' "$D/why" && (($(sum) <= 84800)) || exit 1
kill -KILL "$PID_agents"; wl node off 'n[01-08]' --timeout 30s && wl cap set 80kW --wait 5s
