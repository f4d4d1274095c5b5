#!/bin/bash
# A named limit holds a job back from before its start to after its end; the cap never does. Meanwhile each root is stopped in order for 30 s, one at a time, as for a reboot.
# Right: `job show` blames the limit, and the cap for 6 s at most. 57e97dd: about 18 s go to "the cap", and as much more as the shortest of the three reboots is longer.
# CONTROL=1 leaves the last root running.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW up; wl limit add heat 120kW; sleep 8; wl job start long 'n[01-64]' >/dev/null; sleep 5; held=5
for n in 1 2 3; do
  [ "$CONTROL" ] && [ $n = 3 ] && break
  stop root$n; rebooted; sleep 30; root $n; sleep 6; held=$((held + 36))
done
wl job end long; sleep 6; try job show long
wl job show long --json | python3 -c 'import json, sys
holds = json.load(sys.stdin)["throttled_by"]
cap, limits = (sum(h["seconds"] for h in holds if h["code"] == code) for code in ("cap", "limit"))
print(cap, "s by the cap and", limits, "s by limits"); sys.exit(cap > 6 or limits < int(sys.argv[1]))' $((held - 12))
