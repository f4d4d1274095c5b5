#!/bin/bash
# Devices are held at 198.4kW under a cap of 200kW, and a watch starts. The cap is lowered to 150kW, and then by 1kW more every 3 s, as a meter's feed would.
# The settings stay 48kW or more over the cap for 18 s. Each step restarts the watch's 5 s of grace for all earlier steps, so every look says "ok", and it exits 0.
# Right: BROKEN from 5 s after the first lowering, and exit 1. CONTROL=1 leaves out the later steps.
. "$(dirname "$0")/../lib/lib.sh"
CAP=200kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; bg agent "$WL" node --name "$NODES" --listen "$NET.20:0"; sleep 4
wl device hold "$NODES" 3.1kW || exit 2
wl audit --watch --for 20s >"$D/watch" & watch=$!
sleep 2; wl cap set 150kW --no-wait >/dev/null || exit 2
for kw in 149 148 147 146 145; do sleep 3; [ -n "$CONTROL" ] || wl cap set "${kw}kW" --no-wait >/dev/null || exit 2; done
wait $watch; code=$?; cat "$D/watch"; s=$(sum); ((s > 190000)) || exit 2
echo "[exit $code] with settings of $s W"; ((code == 1)) && tail -n 1 "$D/watch" | grep -q BROKEN
