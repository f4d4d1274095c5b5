#!/bin/bash
# All roots' wall clocks step while a job of 16 nodes runs for 14 s at 2.5kW each: by an hour either way, or 5 s back.
# The job's length was taken from its two dates, so it was billed an hour of node time, nothing, or a third too little with no gap.
# Right (J5): 224 node-seconds and 560 kJ. CONTROL=1 steps no clock.
. "$(dirname "$0")/../lib/lib.sh"
root() { local n=$1; shift; bg "root$n" python3 "$(dirname "$0")/../lib/skew.py" "0,${step:-0}" "$WL" root --id "$n" --data "$D/data-$n" "$@"; }
up; wrong=0
for step in 3600 -3600 -5; do
	for n in 1 2 3; do stop root$n; done; for n in 1 2 3; do root $n; done; sleep 8
	wl job start "j$step" 'n[01-16]' --account "a$step" --no-wait >/dev/null || exit 2
	began=$EPOCHREALTIME; sleep 7; [ -n "$CONTROL" ] || kill -USR1 "$PID_root1" "$PID_root2" "$PID_root3"; sleep 7
	wl job end "j$step" --no-wait >/dev/null || exit 2
	ended=$EPOCHREALTIME; sleep 2; try job show "j$step"
	wl usage --since 2d --until "$(date -u -d tomorrow +%F)" --json | python3 -c 'import json, sys
row = next(r for r in json.load(sys.stdin)["rows"] if r["name"] == sys.argv[1]); node_s = 16 * (float(sys.argv[3]) - float(sys.argv[2])); print(row)
sys.exit(abs(row["node_s"] / node_s - 1) > 0.05 or abs((row["energy_j"] or 0) / 2500 / node_s - 1) > 0.05)' "a$step" "$began" "$ended" || wrong=1
done
exit $wrong
