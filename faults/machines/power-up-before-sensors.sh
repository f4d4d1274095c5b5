#!/bin/bash
# 64 devices ignore their grants and draw 3.1kW, which nobody can know while they are granted 3.1kW under a cap of 200kW. `node on` for 16 more
# cuts them to make room, and is "enforced" before their sensors have spoken. Powered up on that word, the machine draws 217.6kW for good.
# Right (C21, S4, B1): it waits and exits 5, as a `cap set` that needs the same cuts does. CONTROL=1 holds no device.
NODES='n[01-80]'; . "$(dirname "$0")/../lib/lib.sh"
CAP=200kW; roots --device "${DEVICE:-inband}"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; bg agent "$WL" node --name 'n[01-64]' --listen "$NET.20:0"; sleep 3
wl node off 'n[65-80]' >/dev/null || exit 2; sleep 5; (($(sum) == 198400)) || exit 2
[ -n "$CONTROL" ] || wl device hold 'n[01-64]' 3.1kW; sleep 2
wl node on 'n[65-80]' --wait 6s; code=$?; ((code == 5)) && exit 0; ((code == 0)) || exit 2
bg more "$WL" node --name 'n[65-80]' --listen "$NET.21:0"; sleep 6
s=$(sum); echo "powered up on that word, the machine has $s W under a cap of 200000 W"; ((s <= 200000))
