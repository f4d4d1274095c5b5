#!/bin/bash
# 64 devices ignore their grants and draw 3.1kW, which nobody can know while they are granted 3.1kW. 16 idle nodes get a higher floor, for which the
# 64 are cut. The floor is published and "enforced" before their sensors have spoken, and the settings pass the cap for good.
# Right (B1, C8, S4): it waits and exits 5, as `node on` and `cap set` do, or the settings fit. CONTROL=1 holds no device.
NODES='n[01-80]'; . "$(dirname "$0")/../lib/lib.sh"
CAP=222kW; roots --device "${DEVICE:-inband}"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; bg agent "$WL" node --name 'n[01-64]' --listen "$NET.20:0"
bg idle "$WL" node --name 'n[65-80]' --listen "$NET.21:0" --demand 1kW; sleep 9
echo "before: $(sum) W"
[ -n "$CONTROL" ] || wl device hold 'n[01-64]' 3.1kW; sleep 2
s=$(sum); echo "held: $s W"; ((s <= 222000)) || exit 2
wl status | grep -i 'warning' && exit 2
wl floor set 'n[65-80]' 2.5kW --wait 6s; code=$?; ((code == 0 || code == 5)) || exit 2
sleep 6; wl status; s=$(sum); echo "floor set exited $code, and the machine has $s W under a cap of 222000 W"; ((code == 5 || s <= 222000))
