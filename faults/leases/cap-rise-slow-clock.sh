#!/bin/bash
# Root 3 is down, and root 2 comes up with a clock that is an hour slow. An operator says `cap set 190kW --ramp 6kW/min`: from 100kW, that takes 15 minutes.
# Root 3 returns and outvotes root 2. 541ef50: the ramp counts as an hour old and ends, so the machine jumps to 190kW at once.
# Right: a minority's wrong clock ends no limit early, so the settings go on rising at the rate. CONTROL=1: root 2's clock is right.
. "$(dirname "$0")/../lib/lib.sh"
CAP=100kW; up --feed 200kW; stop root3; sleep 4; stop root2
bg root2 python3 "$(dirname "$0")/../lib/skew.py" "$([ -n "${CONTROL:-}" ] && echo 0 || echo -3600)" "$WL" root --id 2 --data "$D/data-2" --without 3; sleep 5
wl cap set 190kW --ramp 6kW/min || exit 2
sleep 4; during=$(sum); echo "4 s later the settings are $during W"; ((during > 95000 && during < 105000)) || exit 2
root 3; sleep 5; back=$(sum); echo "5 s after root 3's return they are $back W"; wl status | grep -E '^(cap|ceiling|limit|warning)'
((back < 105000))
