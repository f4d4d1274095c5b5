#!/bin/bash
# 64 devices ignore their grants and draw 3.1kW, 198.4kW in all. Their sensors are exact. The cap is lowered to 195.5kW, which cuts each by 1.5%.
# It is "enforced", no device is ever named, and `status` shows a draw above the cap. At 24MW that is 360kW.
# Right (S4, C26, B1; no document gives a tolerance): it waits and exits 5. CONTROL=1 lowers the cap to 180kW.
. "$(dirname "$0")/../lib/lib.sh"
CAP=200kW; roots --device "${DEVICE:-ideal}"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; bg agent "$WL" node --name "$NODES" --listen "$NET.20:0"; sleep 10
(($(sum) == 198400)) || exit 2
wl device hold "$NODES" 3.1kW >/dev/null; sleep 1
to=${TO:-195.5kW}; [ -z "${CONTROL:-}" ] || to=180kW
wl cap set "$to" --wait 6s; code=$?; ((code == 5)) && exit 0; ((code == 0)) || exit 2
sleep 20; wl status | grep -E '^(cap|draw|warning)' | tee "$D/said"; echo "enforced, and 20 s later the machine has $(sum) W"; exit 1
