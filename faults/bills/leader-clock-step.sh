#!/bin/bash
# All three roots run, and two have right clocks throughout. The cap is falling from 190kW to 100kW at 6kW/min, which takes 15 minutes. The leader's wall
# clock steps an hour ahead. For a moment the leader goes by itself and one follower, and commits a time window that reaches an hour ahead.
# 541ef50: the cap arrives at 100kW at once and for good (with HOW=limit: a limit due in 30 minutes is applied for a moment). Right: one wrong clock of three changes nothing.
# It needs the two followers' hellos to arrive some ms apart, so up to 3 leaders are tried. CONTROL=1 steps a follower's clock in place of the leader's.
. "$(dirname "$0")/../lib/lib.sh"
root() { local n=$1; shift; bg "root$n" python3 "$(dirname "$0")/../lib/skew.py" 0,3600 "$WL" root --id "$n" --data "$D/data-$n" "$@"; }
CAP=190kW; up
if [ "${HOW:-}" = limit ]; then wl limit add later 80kW --from "$(date -u -d '+30 min' +%FT%TZ)" || exit 2; else wl cap set 100kW --ramp 6kW/min || exit 2; fi
for _ in 1 2 3; do
	sleep 3; before=$(sum); n=$(leader); ((before > 170000)) && [ -n "$n" ] || exit 2
	[ -z "${CONTROL:-}" ] || n=$((n % 3 + 1))
	v=PID_root$n; (sleep 0.5; kill -USR1 "${!v}") &
	low=$(python3 - "$WL" <<'P'
import json, subprocess, sys, time
end, low = time.time() + 3, 1e9
while time.time() < end: low = min(low, sum(d["setting_w"] for d in json.loads(subprocess.check_output([sys.argv[1], "device", "show", "--json"]))))
print(low)
P
	)
	echo "root $n's clock stepped: the settings were $before W, fell to $low W, and are $(sum) W"; wl status | grep -E '^(cap|ceiling|limit|warning)'
	((low > before - 10000)) || exit 1
	stop "root$n"; root "$n"
done
