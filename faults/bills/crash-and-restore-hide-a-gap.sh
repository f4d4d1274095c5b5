#!/bin/bash
# A job starts after a backup and has run for 38 s when all roots crash. They are restored with their jobs.db.
# Right: all of that time is in its record, as measured or as a gap.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/restorelib.sh"
up; wl backup "$D/b" >/dev/null && wl job start 1 'n[01-08]' --account ana >/dev/null || exit 2; sleep 38
restore_all KILL; sleep 6; try job show 1
wl job show 1 --json | python3 -c 'import json, sys; j = json.load(sys.stdin); sys.exit(j["measured_s"] + j["gap_s"] < 36)'
