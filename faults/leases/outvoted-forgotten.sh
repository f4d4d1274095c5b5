#!/bin/bash
# Root 1's clock is an hour fast, and is outvoted while all three roots run. Root 3 then goes down, and the other two are restarted one at a time, as in an upgrade.
# They forget who was outvoted: a limit that starts in 10 minutes cuts the machine from 190kW to 90kW now, and is listed as "in effect".
# Right (L10): "the one that was outvoted while all three ran stays outvoted". CONTROL=1 leaves the restarts out.
. "$(dirname "$0")/../lib/lib.sh"
fast() { bg root1 python3 "$(dirname "$0")/../lib/skew.py" 3600 "$WL" root --id 1 --data "$D/data-1" "$@"; }
CAP=190kW; up; stop root1; fast; sleep 3
wl limit add later 90kW --from "$(date -u -d '+10 min' +%FT%TZ)" || exit 2; sleep 2; wl status | grep -q root_clock_wrong || exit 2
stop root3; sleep 5; [ -z "$CONTROL" ] && { stop root2; root 2 --without 3; sleep 3; stop root1; fast --without 3; }; sleep 6
wl status | grep -E '^(ceiling|limit|warning)' | cut -c1-170; s=$(sum); echo "settings of $s W"; ((s > 150000))
