#!/bin/bash
# 64 devices ignore their grants and draw 3.1kW, which nobody can know while they are granted 3.1kW under a cap of 200kW. An operator says `cap set 120kW`,
# and corrects it to 150kW a moment later. The second cap is "enforced" at once, before any sensor has spoken, and the machine stays at 198.4kW for good.
# Right (promises.md: a lower cap is enforced only once the sensors have shown it; C26): it waits and exits 5. CONTROL=1 leaves the first cap out.
. "$(dirname "$0")/../lib/lib.sh"
CAP=200kW; roots --device "${DEVICE:-bmc}"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; bg agent "$WL" node --name "$NODES" --listen "$NET.20:0"; sleep 10
(($(sum) == 198400)) || exit 2
wl device hold "$NODES" 3.1kW >/dev/null; sleep 1
if [ -z "${CONTROL:-}" ]; then
	wl cap set 120kW --no-wait || exit 2
	for _ in {1..500}; do wl cap --json | grep -q '"standing":"unconfirmed"' && break; sleep 0.01; done # until the ledger has the cuts: about 1.5 s on bmc
fi
wl cap set 150kW --wait 6s; code=$?; ((code == 5)) && exit 0; ((code == 0)) || exit 2
sleep 4; s=$(sum); echo "enforced, and the machine has $s W under a cap of 150000 W"; ((s <= 150000))
