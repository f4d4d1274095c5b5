#!/bin/bash
# 64 `bmc` devices ignore their grants and draw 3.1kW, which nobody can know while they are granted 3.1kW. The cap is lowered, and while it waits for the sensors their manager
# dies and their agent is restarted. The cap is "enforced", and the machine stays at 198.4kW for good, although the nodes answer their new manager all along.
# Right (C26; "a node that falls silent with an unconfirmed cut holds changes up for 3 s"): exit 5. CONTROL=1 only kills the manager.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
start() { bg agent "$WL" node --name "$NODES" --listen "$NET.20:7401"; }
CAP=200kW roots --device bmc; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; start; sleep 8; bg second "$WL" manager --id 2 --listen "$NET.11:0"; sleep 2
(($(sum) == 198400)) || exit 2
wl device hold "$NODES" 3.1kW >/dev/null; sleep 1
wl cap set 150kW --wait 8s & setter=$!
for _ in {1..500}; do wl cap --json | grep -q '"standing":"unconfirmed"' && break; sleep 0.01; done # until the ledger has the cuts
# shellcheck disable=SC2154
kill -KILL "$PID_manager"; [ -n "${CONTROL:-}" ] || { sleep 0.2; stop agent; start; }
wait "$setter"; code=$?; ((code == 5)) && exit 0; ((code == 0)) || exit 2
sleep 4; s=$(sum); echo "enforced, and the machine has $s W under a cap of 150000 W"; ((s <= 150000))
