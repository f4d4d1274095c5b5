#!/bin/bash
# A limit with a slow ramp is removed under 0.4.0, so only its rise is left. Everything is stopped and upgraded, and the operator removes it again.
# Right (limits.md): a second removal ends the rise at once. CONTROL=1 runs this version throughout.
# Wrong: the removal is saved and exits 0, but the limit stays and holds the nodes at about 101kW of 190kW.
source "$(dirname "$0")/../lib/lib.sh"
new=$WL; [ -n "$CONTROL" ] || WL=$FORMAT4
CAP=190kW up
wl limit add dr 100kW && wl limit set dr --ramp 10kW/min && wl limit remove dr || exit 2
halt; WL=$new; for n in 1 2 3; do root $n; done; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent "$NODES"; all_answer
wl limit remove dr || exit 2
sleep 3; try limit list; s=$(sum); echo "settings of $s W"; ((s > 150000))
