#!/bin/bash
# Under `ramp set 60kW/min`, 1kW a second, a rack is held at 80kW for 10 s and then let go. Meanwhile another operator changes the floor of one other node by a watt
# every second. The machine's settings and draw then rise by about 100kW within a second.
# Right (limits.md: the ramp bounds the rise "whatever the cause", with about 6 s worth in hand): at most 15kW in 3 s. CONTROL=1 changes no floor.
NODES='n[01-65]'; . "$(dirname "$0")/../lib/lib.sh"
CAP=210kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; bg agent "$WL" node --name "$NODES" --listen "$NET.20:0" --demand 3.1kW; sleep 3
wl circuit add rack 'n[01-64]' 200kW >/dev/null && wl ramp set 60kW/min >/dev/null || exit 2; sleep 3
chores() { for i in {1..16}; do wl floor set n65 "$((1200 + i))W" >/dev/null; sleep 1; done; }
[ -n "${CONTROL:-}" ] || bg chores chores
wl circuit set rack 80kW >/dev/null || exit 2; sleep 10
before=$(sum); wl circuit set rack 200kW >/dev/null || exit 2; sleep 1; soon=$(sum); sleep 2; after=$(sum)
echo "the settings were $before W, $soon W after 1 s, and $after W after 3 s"; ((after - before <= 15000))
