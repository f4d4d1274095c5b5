#!/bin/bash
# 128 `bmc` nodes draw 320kW under a cap of 450kW and `ramp set 60kW/min`. An operator splits the enclave, and the leader is stopped with SIGTERM a second later
# (FAULT=manager, and NOMOVE=1, cost nothing). No lease runs out, yet the machine loses the moved nodes' watts, which come back only at the ramp's rate.
# Right (limits.md: nodes that move get their watts back at once, and an outage that costs no lease costs nothing): the draw is back within 10 s. CONTROL=1 stops nothing.
NODES='n[001-128]'; . "$(dirname "$0")/../lib/lib.sh"
CAP=450kW; roots --device "${DEVICE:-bmc}"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent "$NODES"; sleep 8
bg spare "$WL" manager --id 2 --listen "$NET.11:0"; wl ramp set 60kW/min >/dev/null || exit 2; sleep 10
draw() { wl device show --json | python3 -c 'import json, sys; print(sum(min(d["setting_w"], 2500) for d in json.load(sys.stdin)))'; }
victim=${FAULT:-root$(leader)} before=$(draw); ((before > 310000)) || exit 2
[ -n "${NOMOVE:-}" ] || wl enclave split e001 other --no-wait || exit 2
sleep "${AFTER:-1}"; [ -n "${CONTROL:-}" ] || stop "$victim"
sleep 10; after=$(draw); wl status | grep -E '^(ramp|draw)'
echo "the machine drew $before W, and $after W 10 s after the split"; ((after > before - 15000))
