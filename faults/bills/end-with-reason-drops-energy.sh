#!/bin/bash
# A job runs on through a restore, in which the agents start again. It ends 25 s later, before any list, and its `job end` gives a reason.
# Right: it pays for those 25 s. Wrong: they are a gap, as if the job were long over. CONTROL=1 gives no reason.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/restorelib.sh"
up; wl job start 1 'n[01-08]'; sleep 5; wl backup "$D/b" || exit 2; stop agent; agent "$NODES"
reason=(--reason finished); [ ! "$CONTROL" ] || reason=()
restore_all KILL; sleep 25; wl job end 1 "${reason[@]}" || exit 2; sleep 6; try job show 1
wl job show 1 --json | jq -e '.measured_s > 24'
