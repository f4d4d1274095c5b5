#!/usr/bin/env bash
# Right: a floor or a limit is refused if the floors would not fit a circuit less its meter's load, as on the whole machine. A floor, or the circuit's own limit, needs room for other_most.
# Wrong: all four are accepted. With floors of 43.2kW beside 4kW of other loads, the rack's meter reads over its limit of 45kW.
source "$(dirname "$0")/../lib/lib.sh"; source "$(dirname "$0")/../lib/meterlib.sh"
metered_rack; wrong=0
refused() { wl "$@" --dry-run &>/dev/null; (($? == 1)) || { echo "not refused: $*"; wrong=1; }; }
refused floor set 'n[01-16]' 2.7kW        # 43.2kW and the present load
refused limit add cdu 21kW --circuit rack # 19.2kW and the present load
refused floor set 'n[01-16]' 2.35kW       # 37.6kW and other_most
refused circuit set rack 27kW             # 19.2kW and other_most
exit $wrong
