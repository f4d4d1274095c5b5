#!/bin/bash
# A job is in a backup, and ends after 8 s. The roots are restored with no jobs.db, and the agents start again. 25 s later a script clears the job away, with no reason.
# Right: it pays for at most its 8 s. Wrong: it pays until that call. CONTROL=1 gives a reason.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/restorelib.sh"
up; wl job start 1 'n[01-08]'; sleep 5; wl backup "$D/b" || exit 2; sleep 3; wl job end 1 || exit 2
kill -STOP "$PID_root1" "$PID_root2" "$PID_root3"; rm "$D"/data-?/jobs.db; stop agent; agent "$NODES"
restore_all KILL; sleep 25; wl job clear 1 ${CONTROL:+--reason over} || exit 2; sleep 6; try job show 1
wl job show 1 --json | jq -e '.measured_s < 12'
