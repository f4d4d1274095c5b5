#!/bin/bash
# The agents are killed and started again at once, three times during a job.
# Right: the job's gap is about the time that they were away, under 2.5 s in all. 541ef50: each kill also loses what was counted since the last report, up to 5 s.
. "$(dirname "$0")/../lib/lib.sh"
up; wl job start 7 "$NODES" >/dev/null
for wait in 8 7 9; do sleep $wait; kill -KILL "$PID_agent"; wait "$PID_agent" 2>/dev/null; agent "$NODES"; done; sleep 4
wl job end 7 >/dev/null; sleep 2; try job show 7
wl job show 7 --json | python3 -c 'import json, sys; sys.exit(json.load(sys.stdin)["gap_s"] > 2.5)'
