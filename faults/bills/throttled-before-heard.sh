#!/bin/bash
# A job starts under a tight cap while the manager is paused, so its nodes hear of it 8 s late. They are throttled all the time.
# Right: its time throttled is about its length. 541ef50: the first 8 s count as not throttled, with no gap.
. "$(dirname "$0")/../lib/lib.sh"
CAP=130kW; up
kill -STOP $PID_manager; wl job start 7 "$NODES" --account ana --no-wait >/dev/null; sleep 8
kill -CONT $PID_manager; sleep 8; wl job end 7 >/dev/null; sleep 3; try job show 7
wl usage --csv | awk -F, '$1 == "ana" && $5 > 0.85 * $3 { ok = 1 } END { exit !ok }'
