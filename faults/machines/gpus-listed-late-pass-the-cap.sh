#!/bin/bash
# Four busy nodes share 10kW through the limits of their parts. n1 is powered down, and `node off` is said. The agent is restarted meanwhile.
# After `node on` it is powered, with no limits, and its BMC lists its GPUs only after 30 s of booting.
# Right (redfish.md: parts that may be unlisted count in the floor until they are found): the draw always fits the cap, and n1's GPUs are capped in the end.
# Wrong: the agent takes the CPU for the whole node, and the GPUs draw 2.8kW beside the cap for good. CONTROL=1: the BMC always lists them.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/bmclib.sh"
bmcs parts 4; CAP=10kW cluster enforce; serve
within 60 enforced && within 60 draw_is '| . > 9500 and . <= 10000' || unfit "the draw does not reach the cap"
bmc n1 '{"on": false}'; [ -n "${CONTROL:-}" ] || bmc n1 '{"unlisted": ["GPU0", "GPU1", "GPU2", "GPU3"]}'
within 60 wl node off n1 2>/dev/null || unfit "n1 is not off"
stop agent; serve; wl node on n1 --wait 60s || unfit "no room is made for n1"
bmc n1 '{"limit": null}'; bmc n1 '{"on": true}'
throughout 30 draw_is '<= 10000' || { tell "as it boots"; exit 1; }
bmc n1 '{"unlisted": []}'
throughout 45 draw_is '<= 10000' && within 60 status_is '.standing == "enforced" and .floors_w == 4800' && seen_is '.[0].limit.GPU0 != null'; right=$?
tell "at the end"; wl status; cat "$D/agent.log"; exit $right
