#!/bin/bash
# Root 3 is down, and root 2 comes up with a clock that is an hour fast. An operator says `cap set 100kW --ramp 240kW/min`: from 190kW, that takes 23 s, and the
# ceiling begins to fall. Root 3 returns 10 s later and outvotes root 2. 541ef50: the ceiling jumps back up to 190kW, and the saved lowering comes an hour late.
# Right: one wrong clock of three starts no limit late, so the ceiling never rises, and is 100kW on time. CONTROL=1: root 2's clock is right.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; stop root3; sleep 4; stop root2
bg root2 python3 "$(dirname "$0")/../lib/skew.py" "$([ -n "${CONTROL:-}" ] && echo 0 || echo 3600)" "$WL" root --id 2 --data "$D/data-2" --without 3; sleep 5
wl cap set 100kW --ramp 240kW/min || exit 2
sleep 10; during=$(sum); echo "10 s later the settings are $during W"; ((during < 170000)) || exit 2
root 3; sleep 4; back=$(sum); echo "4 s after root 3's return they are $back W"
sleep 18; end=$(sum); echo "32 s after the request they are $end W"; date -u; wl status | grep -E '^(cap|ceiling|limit|warning|pending)'
((back <= during && end <= 100000))
