#!/usr/bin/env bash
# Eight nodes with `reclaim_after: never` go down while the manager is being restarted. Their floors are raised, and `node on` is said so that they can be powered again.
# Right: there is room for those floors even on top of the held watts, so `node on` is enforced once the manager is back and has cut the other nodes.
# Wrong: the nodes are then found silent, so the raise is put off until they answer. `node on` must end before they are powered, and waits for that raise for good.
# CONTROL=1 says both once the manager is back.
source "$(dirname "$0")/../lib/lib.sh"
manager() { bg manager "$WL" manager --id 1 --listen "$NET.10:0"; }
CAP=140kW; roots --device bmc --reclaim-after never; manager; agent 'n[01-56]'; agent 'n[57-64]' down; sleep 10
stop manager; stop agentdown
[[ -z ${CONTROL:-} ]] || { manager; sleep 8; }
wl floor set 'n[57-64]' 1.6kW --no-wait || exit 2
wl node on 'n[57-64]' --wait 25s & on=$!
sleep 1
[[ -n ${CONTROL:-} ]] || manager
wait "$on" || { wl status; exit 1; }
