#!/bin/bash
# A GPU's power is logged in milliwatts, as NVML gives it: 32 W while idle, and 400 W for a third of the time. Every busy reading is over 20,000 and ten times the median.
# Right: the shape is that of the same file in watts, or the file is refused. f1db4f7 leaves the work out as absurd, and plays the idle draw as a steady 3.1kW. CONTROL=1 logs watts.
. "$(dirname "$0")/../lib/lib.sh"
shape() { wl lab import "$@" | grep -m1 trace01 | sed "s/.*power: //; s/, nodes.*//"; }
csv() { echo "time_s,$1"; for t in $(seq 0 59); do echo "$t,$((t / 20 == 1 ? 400 : 32))$2"; done; }
csv power_W >"$D/watts.csv"; if [ "$CONTROL" ]; then csv power; else csv power_mW 000; fi >"$D/a.csv"
want=$(shape "$D/watts.csv" 2>/dev/null) got=$(shape "$D/a.csv"); echo "got $got, want $want"; [ "$want" ] || exit 2; [ -z "$got" ] || [ "$got" = "$want" ]
