#!/bin/bash
# 64 `bmc` nodes draw 198kW under `ramp set 60kW/min`, 1kW a second. Their only manager is killed, and restarted 5 s later, by when they have been at their floors for 2 s.
# They get all their watts back in one jump of about 120kW. After an outage of 4 s or of 8 s they come back at the ramp's rate.
# Right (limits.md: the ramp bounds "recovery from the floors"): at most 15kW in 5 s. CONTROL=1 restarts it after 8 s.
. "$(dirname "$0")/../lib/lib.sh"
manager() { bg manager "$WL" manager --id 1 --listen "$NET.10:0"; }
CAP=200kW; roots --device "${DEVICE:-bmc}"; manager; bg agent "$WL" node --name "$NODES" --listen "$NET.20:0" --demand 3.1kW; sleep 8
wl ramp set 60kW/min >/dev/null || exit 2; sleep 6; (($(sum) > 190000)) || exit 2
down=${DOWN:-5}; [ -z "${CONTROL:-}" ] || down=8
{ kill -9 "${PID_manager:?}"; wait "$PID_manager"; } 2>/dev/null
sleep "$down" & sleep 3.2; before=$(sum); wait $!; ((before == 76800)) || exit 2
manager; sleep 2; soon=$(sum); sleep 3; after=$(sum)
echo "down for $down s: the settings were $before W, $soon W 2 s after its return, and $after W after 5 s"; ((after - before <= 15000))
