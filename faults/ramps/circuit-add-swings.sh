#!/bin/bash
# shellcheck disable=SC2059
# 128 bmc nodes draw 2.5kW each, well under the cap, with `ramp set 10kW/min`. An operator adds a row of 350kW over them, which holds nobody back.
# Right: the sum of the settings stays near 320kW, and never rises by more than a few kW in a second.
# 541ef50: the nodes are cut by over 100kW, and get that back in one step: the swing that the ramp is there to prevent.
# CONTROL=1 adds the same limit as two racks, each within one enclave.
NODES='n[001-128]' CAP=390kW; . "$(dirname "$0")/../lib/lib.sh"
up --enclave-size 64 --device bmc; sleep 8; wl ramp set 10kW/min >/dev/null; sleep 6
(for i in $(seq 40); do sum; sleep 0.03; done >"$D/sums") & sampling=$!; sleep 0.3
if [ "$CONTROL" ]; then rows='a,n[001-064],175kW\nb,n[065-128],175kW\n'; else rows='row,n[001-128],350kW\n'; fi
printf "$rows" >"$D/hall.csv"; wl circuit import "$D/hall.csv"; wait $sampling
awk 'NR == 1 || $1 < low { low = $1 } $1 - low > rise { rise = $1 - low } { printf "%d ", $1 / 1000 }
  END { printf "kW\nlowest %d W; then a rise of %d W\n", low, rise; exit rise > 15000 }' "$D/sums"
