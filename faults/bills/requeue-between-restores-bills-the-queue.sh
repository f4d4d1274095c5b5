#!/bin/bash
# A job runs through a restore. It is then requeued, waits for 20 s, and starts again on its nodes. The same backup is restored once more. Every jobs.db is lost then, and no dates come.
# Right: its node time is that of its two runs. Wrong: it has the wait too, as a gap. CONTROL=1 keeps the files.
source "$(dirname "$0")/../lib/lib.sh"; source "$(dirname "$0")/../lib/restorelib.sh"
start() { wl job start 1 'n[01-08]' --no-wait || exit 2; }
up; start; began=$SECONDS; sleep 3; wl backup "$D/b" || exit 2
restore_all TERM; start; sleep 5; wl job end 1 --no-wait || exit 2; sleep 20; start; sleep 12
[ -n "${CONTROL:-}" ] || { kill -STOP "$PID_root1" "$PID_root2" "$PID_root3"; rm "$D"/data-?/jobs.db; }
restore_all KILL
start; sleep 8; wl job end 1 --no-wait || exit 2; ran=$((SECONDS - began - 20)); sleep 8; try job show 1
wl usage --json | jq -e --argjson ran $ran '[.rows[0].node_s / 8, $ran] | debug | .[0] < .[1] + 4'
