#!/bin/bash
# A high job swings, and a low one in other enclaves takes the watts in each dip. Readings of different ages then have those watts in both.
# Right: `limit show` has no second over a limit that held, and no peak beyond the sensors' error. Devices that then ignore their grants for 3 s do show.
. "$(dirname "$0")/../lib/lib.sh"
cat >"$D/day.yaml" <<'END'
duration: 60s
machine: {nodes: 128, cap: 320kW, enclave_size: 64, managers: 2, roots: 3, device: inband}
jobs:
  - {id: swings, start: 0s, end: 60s, priority: high, power: [[0s, 3kW], [900ms, 1.3kW]], period: 1.63s, nodes: "n[0001-0064]"}
  - {id: fills, start: 0s, end: 60s, priority: low, power: 3kW, nodes: "n[0065-0128]"}
END
bg lab "$WL" lab run "$D/day.yaml" --out "$D/record"
for _ in $(seq 60); do grep -q 'export WATT' "$D/lab.log" || sleep 0.5; done; eval "$(grep -o 'export WATT.*' "$D/lab.log")"
period() { wl limit show dr --json | python3 -c 'import json, sys; p = json.load(sys.stdin)["periods"][0]; print(p); sys.exit(not ('"$1"'))'; }
wl limit add dr 270kW --from +3s >/dev/null || exit 2
sleep 30; period 'p["over_s"] == 0 and p["peak_w"] < 270000 * 1.05' || exit 1
overdraw() { wl device hold 'n[0001-0128]' 3.1kW; sleep "$1"; wl device release 'n[0001-0128]'; sleep 1; }
# By the swings' phase, the higher of two whole seconds is truly 324 to 373 kW. The highest of five is always over 350.
overdraw 3; period 'p["over_s"] > 0.9 and 318000 < p["peak_w"] < 380000' || exit 1
overdraw 8; period '350000 < p["peak_w"] < 380000'
