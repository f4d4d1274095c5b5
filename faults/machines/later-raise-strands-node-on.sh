#!/usr/bin/env bash
# Eight nodes with `reclaim_after: never` are down, and eight more are off. `node on` is said for all of them, so that they can be powered again. While it waits for cuts, an operator raises the floors.
# Right: there is room for those floors even on top of the held watts, so `node on` is enforced once the other nodes have been cut.
# Wrong: the raise is put off until the silent nodes answer. `node on` must end before they are powered, and waits for that raise for good. CONTROL=1 raises the floors first.
source "$(dirname "$0")/../lib/lib.sh"
raise() { wl floor set "$NODES" 1.3kW --no-wait || exit 2; }
CAP=130kW; roots --device bmc --reclaim-after never; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-48]'; agent 'n[57-64]' down; sleep 6
wl node off 'n[49-56]' || exit 2
sleep 5; stop agentdown; sleep 6
[[ -z ${CONTROL:-} ]] || raise
wl node on 'n[49-64]' --wait 25s & on=$!
sleep 0.7
[[ -n ${CONTROL:-} ]] || raise
wait "$on" || { wl status; exit 1; }
