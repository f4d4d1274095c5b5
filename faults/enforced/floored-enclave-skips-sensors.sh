#!/bin/bash
# 64 devices ignore their grants and draw 3.1kW, which nobody can know while they are granted 3.1kW. The cap is lowered to the floors, as in an emergency, and while
# it waits for the sensors the leader is stopped with SIGTERM (FAULT=manager kills the enclave's manager, with another standing by). Every node answers throughout.
# The cap of 76.8kW is "enforced" and the machine stays at 198.4kW for good.
# Right (promises.md: a lower cap is enforced only once the sensors of the nodes that answer have shown it; C26): exit 5. CONTROL=1 stops nothing.
. "$(dirname "$0")/../lib/lib.sh"
CAP=200kW; roots --device "${DEVICE:-bmc}"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; bg agent "$WL" node --name "$NODES" --listen "$NET.20:0"; sleep 5
bg spare "$WL" manager --id 2 --listen "$NET.11:0"; sleep 5
(($(sum) == 198400)) || exit 2
wl device hold "$NODES" 3.1kW >/dev/null; sleep 1; victim=${FAULT:-root$(leader)}
wl cap set "${TO:-76.8kW}" --wait 8s & setter=$!
for _ in {1..500}; do wl cap --json | grep -q '"standing":"unconfirmed"' && break; sleep 0.01; done # until the ledger has the cuts
[ -n "${CONTROL:-}" ] || stop "$victim"
wait "$setter"; code=$?; ((code == 5)) && exit 0; ((code == 0)) || exit 2
sleep 4; s=$(sum); echo "enforced, and the machine has $s W under a cap of 76800 W"; ((s <= 76800))
