#!/bin/bash
# 64 `bmc` nodes draw 3kW each under `ramp set 60kW/min`, 1kW a second. Their job dips to 1.3kW for one second, for the first time.
# Right (limits.md: the ramp bounds the rise of the draw): when the dip ends, the settings are within 15kW of what was drawn in it.
# They are still whole, as no sensor has reported the dip yet, so the draw rises by over 100kW at once. CONTROL=1 makes the dip last 8 s.
. "$(dirname "$0")/../lib/lib.sh"
length=1; [ -z "${CONTROL:-}" ] || length=8
printf '0,3kW\n20,1.3kW\n%d,3kW\n300,3kW\n' $((20 + length)) >"$D/trace"
CAP=200kW; roots --device bmc; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
bg agent "$WL" node --name "$NODES" --listen "$NET.20:0" --trace "$D/trace"; sleep $((20 + length)) & dip=$!
sleep 12; wl ramp set 60kW/min >/dev/null && (($(sum) > 185000)) || exit 2
wait $dip; after=$(sum); echo "the machine drew $((64 * 1300)) W in the dip, and may draw $after W at its end"; ((after - 64 * 1300 <= 15000))
