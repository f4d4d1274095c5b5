#!/bin/bash
# Four nodes are enforced through their BMCs. The sensor of n1 fails, the agent is restarted, and all floors are raised.
# Right: the raise is done, since it frees nothing that a sensor would have to show. CONTROL=1 restarts nothing.
# Wrong: the new agent cannot tell a raise from a lowering that was never proven, so it acknowledges no floor of n1.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/bmclib.sh"
bmcs control 4; CAP=13kW cluster enforce; serve; within 60 enforced || unfit "the cap is not enforced"
wl floor set 'n[1-4]' 1.3kW --wait 60s || unfit "no floor is raised"
bmc n1 '{"blind": true}'; sleep 5
[ -n "${CONTROL:-}" ] || { crash agent; serve; all_answer; }
wl floor set 'n[1-4]' 1.4kW --wait 40s
