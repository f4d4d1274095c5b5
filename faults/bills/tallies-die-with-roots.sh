#!/bin/bash
# A guest shares a job's nodes for a second, and 12 s later all roots lose power. The leader had acknowledged the tallies of the time before the guest, and had not written them.
# A second job ends while the manager is paused, and the roots are restarted in order before its nodes have heard. They had forgotten the job, and dropped its last tallies.
# Right (J6): neither has a gap but the guest's second. CONTROL=1 leaves the roots running.
. "$(dirname "$0")/../lib/lib.sh"
restart() { [ -n "$CONTROL" ] && return; kill "-$1" "$PID_root1" "$PID_root2" "$PID_root3"; wait "$PID_root1" "$PID_root2" "$PID_root3" 2>/dev/null; [ "$1" = TERM ] || rebooted; for n in 1 2 3; do root $n; done; }
gap_under() { try job show "$1"; wl job show "$1" --json | python3 -c 'import json, sys; sys.exit(json.load(sys.stdin)["gap_s"] > float(sys.argv[1]))' "$2"; }
tell() { wl job "$@" --no-wait >/dev/null || exit 2; }
up; wrong=0
tell start 1 "$NODES"; sleep 4; tell start guest "$NODES"; sleep 1; tell end guest; sleep 12
restart KILL; sleep 12; tell end 1; sleep 3; gap_under 1 3 || wrong=1
tell start 2 "$NODES"; sleep 7; kill -STOP "$PID_manager"; tell end 2; sleep 4
restart TERM; sleep 2; kill -CONT "$PID_manager"; sleep 12; gap_under 2 1 || wrong=1
exit $wrong
