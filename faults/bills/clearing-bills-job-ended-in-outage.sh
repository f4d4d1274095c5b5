#!/bin/bash
# A job is in a backup, and ends after 8 s while the roots are down, so its notice is lost. The agents run on. The roots are restored, and 30 s later
# an operator clears the job away with `job clear`, as past.md says.
# Right: it pays for no more than the time until the restore. Wrong: it pays until it is cleared, with no gap. CONTROL=1 restarts the agents too.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/restorelib.sh"
up; wl job start 1 'n[01-08]'; sleep 5; wl backup "$D/b" || exit 2; sleep 3
kill -STOP "$PID_root1" "$PID_root2" "$PID_root3"; wl job end 1 --timeout 1s && exit 2
[ ! "$CONTROL" ] || { stop agent; agent "$NODES"; }
restore_all KILL; sleep 30; wl job clear 1 --reason "it ended in the outage" || exit 2; sleep 8; try job show 1
wl job show 1 --json | jq -e '.measured_s < 20'
