#!/bin/bash
# 64 devices ignore their grants and draw 3.1kW, which nobody can know while they are granted 3.1kW under a cap of 200kW. `load set` takes 40kW of the
# cap for a chiller, and is "enforced" before their sensors have spoken. Switched on at that word, the feed carries 238.4kW.
# Right (L15, C26, S4): it waits and exits 5, as `cap set 160kW` does. CONTROL=1 holds no device.
. "$(dirname "$0")/../lib/lib.sh"
CAP=200kW; roots --device "${DEVICE:-inband}"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; bg agent "$WL" node --name "$NODES" --listen "$NET.20:0"; sleep 7
(($(sum) == 198400)) || exit 2
[ -n "$CONTROL" ] || wl device hold "$NODES" 3.1kW; sleep 1
wl load set chiller 40kW --wait 5s; code=$?; ((code == 5)) && exit 0; ((code == 0)) || exit 2
sleep 3; s=$(sum); echo "enforced, and the machine has $s W under a ceiling of 160000 W"; ((s <= 160000))
