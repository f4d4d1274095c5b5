#!/bin/bash
# `usage --since` is given a time of day that is later than a job's end.
# Right: the job is left out, or the time is refused. f1db4f7: the time is dropped, and the job is counted. CONTROL=1 names tomorrow.
. "$(dirname "$0")/../lib/lib.sh"
up; wl job start 1 "$NODES" --account early && sleep 3 && wl job end 1 || exit 2
sleep 5; since="$(date -u +%F) 23:59"; [ -z "$CONTROL" ] || since=$(date -u -d tomorrow +%F)
try usage --since "$since" --csv
! wl usage --since "$since" --csv 2>/dev/null | grep -q ^early,
