#!/bin/bash
# One operator holds a hall under 50kW for a broken cooling unit. Another then holds it under 70kW, the site's sheet is imported again, and the leader dies.
# Right: the hall stays under 50kW until that limit is removed, and then under 70kW. f1db4f7 had only `circuit set`, so each change undid the one before.
. "$(dirname "$0")/../lib/lib.sh"
hall() { wl device show 'n[01-32]' --json | python3 -c 'import json, sys; print(sum(d["setting_w"] for d in json.load(sys.stdin)))'; }
up; echo 'hallA,n[01-32],90kW' >"$D/sheet"
wl circuit import "$D/sheet" && wl limit add cdu3 50kW --circuit hallA --for 4h && wl limit add pdu 70kW --circuit hallA && wl circuit import "$D/sheet" || exit 2
stop "root$(leader)"; sleep 4; first=$(hall)
wl limit remove cdu3; sleep 2; second=$(hall)
echo "the hall had $first W, and then $second W"; ((first <= 50000 && second > 65000 && second <= 70000))
