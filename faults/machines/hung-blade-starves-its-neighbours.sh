#!/bin/bash
# Four busy nodes are enforced behind one BMC, with `auth: basic`. Reads of n1's limit hang, as for a blade whose own controller is stuck. The cap is then lowered to what the other three can pay.
# Right (redfish.md): n1's setting stays counted, the other three stay heard and are cut, and the draw fits within 10 s.
# Wrong: each read of n1 that was given up keeps one of the BMC's two connections, so n1 alone takes both. CONTROL=1 uses sessions.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/bmclib.sh"
bmcs control 4 4; [ -n "${CONTROL:-}" ] || echo 'auth: basic' >>"$D/redfish.yaml"
CAP=13kW cluster enforce; serve; all_answer
sleep 15; within 90 draw_is '> 12000' && within 30 enforced || unfit "the draw does not reach the cap"
bmc n1 "{\"read_takes\": ${TAKES:-60}}"
others_answer() { ! wl node list --state silent 2>/dev/null | grep '^n[2-4] '; }
throughout 30 others_answer; answered=$?; tell "n1 hangs"
wl cap set 9kW --no-wait || unfit "the cap is refused"
began=$SECONDS; within 10 draw_is '<= 9000'; fits=$?
((fits == 0)) || within 20 draw_is '<= 9000'; tell "$((SECONDS - began)) s after the lowering"; wl node list; tail -n 12 "$D/agent.log"; exit $((fits || answered))
