#!/bin/bash
# The cap is on its way down from 160kW to 100kW at 1kW a minute, so the machine is at about 160kW. An operator says `cap raise 5kW`.
# That ends the ramp, and DROPS the machine to 105kW at once. Right: a raise never lowers the machine; it moves the ramp's end, or is refused.
# CONTROL=1 gives the raise the same --ramp.
. "$(dirname "$0")/../lib/lib.sh"
CAP=160kW; up; wl cap set 100kW --ramp 1kW/min || exit 2
sleep 3; before=$(sum); try cap raise 5kW ${CONTROL:+--ramp 1kW/min}; sleep 1
after=$(sum); wl status | grep -E '^(cap|ceiling|limit)'; echo "settings of $before W before, and $after W a second after"
((after > before - 2000))
