#!/bin/bash
# 128 devices ignore their grants and draw 3.1kW, which nobody can know while they are granted 3.1kW. The cap is lowered from 400kW to 300kW, and another operator
# moves the nodes to a new enclave just then, as `follow_jobs` does by itself. The cap is "enforced" before the sensors have spoken, and the machine stays at 396.8kW.
# Right (promises.md: a lower cap is enforced only once the sensors have shown it; C26): it waits and exits 5. CONTROL=1 moves nothing.
NODES='n[001-128]'; . "$(dirname "$0")/../lib/lib.sh"
CAP=400kW; roots --device "${DEVICE:-bmc}"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; bg agent "$WL" node --name "$NODES" --listen "$NET.20:0"; sleep 10
(($(sum) == 396800)) || exit 2
wl device hold "$NODES" 3.1kW >/dev/null; sleep 1
wl cap set 300kW --wait 8s & setter=$!
sleep 0.05; [ -n "${CONTROL:-}" ] || wl node move "$NODES" other --no-wait || exit 2
wait "$setter"; code=$?; ((code == 5)) && exit 0; ((code == 0)) || exit 2
sleep 4; s=$(sum); echo "enforced, and the machine has $s W under a cap of 300000 W"; ((s <= 300000))
