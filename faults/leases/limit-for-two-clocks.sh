#!/bin/bash
# Root 3 is down, and root 1 comes back an hour fast, so nothing says which clock is right. A limit is added `--for 10s`, and then root 3 returns.
# Right: the limit is over some seconds after its 10 s. It lasted an hour more, since its end was counted from the later clock. CONTROL=1 leaves the clock right.
. "$(dirname "$0")/../lib/lib.sh"
skew=${SKEW:-3600}; [ -z "$CONTROL" ] || skew=0
CAP=190kW; up; stop root3; sleep 5; stop root1; bg root1 python3 "$(dirname "$0")/../lib/skew.py" "$skew" "$WL" root --id 1 --data "$D/data-1" --without 3; sleep 6
try limit add heat 90kW --for 10s; root 3; sleep 6; wl limit list; (($(sum) <= 90000)) || exit 1
sleep 12; wl limit list; s=$(sum); echo "settings of $s W"; ((s > 150000))
