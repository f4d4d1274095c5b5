#!/bin/bash
# 128 `bmc` nodes draw 320kW under a cap of 450kW and `ramp set 60kW/min`. A meter reports a chiller every second, as limits.md shows, and its reading creeps up by a
# watt. The ceiling binds nobody. An operator splits the enclave, and the machine loses about 80kW, which comes back only at the ramp's rate.
# Right (limits.md: "Nodes that move get their watts back at once"): the settings are back within 10 s. CONTROL=1 has the meter repeat one reading.
NODES='n[001-128]'; . "$(dirname "$0")/../lib/lib.sh"
CAP=450kW; roots --device "${DEVICE:-bmc}"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent "$NODES"; sleep 8
meter() { for i in {1..60}; do wl load set chiller "$((10000 + (${CONTROL:-0} ? 0 : i)))W" --no-wait >/dev/null; sleep "${EVERY:-1}"; done; }
bg meter meter; wl ramp set 60kW/min >/dev/null || exit 2; sleep 10
draw() { wl device show --json | python3 -c 'import json, sys; print(sum(min(d["setting_w"], 2500) for d in json.load(sys.stdin)))'; }
before=$(draw); ((before > 310000)) && wl enclave split e001 other || exit 2
sleep 10; after=$(draw); wl status | grep -E '^(ceiling|ramp|draw)'
echo "the machine drew $before W, and $after W 10 s after the split"; ((after > before - 10000))
