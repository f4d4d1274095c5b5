#!/bin/bash
# The agents are restarted in order, as in an upgrade, three times during a job. Each restart takes a fraction of a second.
# Right: the job's gap is about that time, under 2.5 s in all. 541ef50: each restart also loses what was counted since the last report, up to 5 s.
. "$(dirname "$0")/../lib/lib.sh"
up; wl job start 7 "$NODES" >/dev/null
for wait in 8 7 9; do sleep $wait; stop agent; agent "$NODES"; done; sleep 4
wl job end 7 >/dev/null; sleep 2; try job show 7
wl job show 7 --json | python3 -c 'import json, sys; j = json.load(sys.stdin); sys.exit(j["gap_s"] > 2.5 or abs(j["mean_draw_w"] / 160000 - 1) > 0.05)'
