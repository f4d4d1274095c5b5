#!/bin/bash
# The cap falls from 190kW to 100kW at 600kW/min, so it is there in 9 s. Another operator says `cap lower 5kW --ramp 5kW/min`, and is told
# "lowering the cap from 100kW to 95kW". But the slow rate replaces that of the whole fall: 15 s later the machine has 160kW, and will for minutes.
# Right: a lowering never lets the machine take more. It is refused, or keeps the faster rate. CONTROL=1 leaves it out.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; wl cap set 100kW --ramp 600kW/min || exit 2
[ -n "$CONTROL" ] || try cap lower 5kW --ramp 5kW/min
sleep 15; s=$(sum); echo "15 s later the settings are $s W"; ((s <= 100000))
