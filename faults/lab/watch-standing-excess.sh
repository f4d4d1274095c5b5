#!/bin/bash
# Devices have been held at 198.4kW under a cap of 150kW for 10 s; nobody has lowered anything. `audit --watch --for 5s`,
# the manual's own command, prints "settings 198.4kW ... cap 150kW ok" at every look, and exits 0.
# For 5 s after it starts, and after each rise of enforced_w, it compares with enforced_w, which includes the excess itself.
# With DEVICE=inband the sensors' noise restarts those 5 s for ever, and most looks of any watch say ok.
# Right: no look says ok, and it exits 1 or 2. CONTROL=1 leaves out the hold, and it rightly exits 0.
. "$(dirname "$0")/../lib/lib.sh"
CAP=150kW; roots --device "${DEVICE:-ideal}"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
bg agent "$WL" node --name "$NODES" --listen "$NET.20:0"; sleep 4
[ -z "$CONTROL" ] && wl device hold "$NODES" 3.1kW
sleep 10; s=$(sum); wl status | head -1
wl audit --watch --for 5s >"$D/watch"; code=$?; cat "$D/watch"; echo "[exit $code] with settings of $s W"
if ((s <= 150000)); then ((code == 0)); else ((code != 0)) && ! grep -q ' ok$' "$D/watch"; fi
