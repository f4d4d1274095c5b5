#!/bin/bash
# Four idle nodes of 1.2kW to 3.1kW are capped through their BMCs under 20kW. One is off for a repair. A limit of 6kW, which has room for all four floors, is to begin in a week.
# The operator says `node on` for the one node. Today's cap has room for all that it can draw, and it would show a limit within a minute of being powered.
# Right (redfish.md: `node on` waits for that much room; it is refused only if the nodes "could never fit"): it is accepted and enforced, as in the last release.
# Wrong: it is refused until that limit has ended, with the advice to "switch on fewer at a time". CONTROL=1 adds the limit after `node on`, which is accepted.
# shellcheck source=/dev/null disable=SC2015,SC2016,SC2034,SC2154,SC2317
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/bmclib.sh"
bmcs control 4; bmc all '{"demand": 900}'; CAP=20kW cluster enforce; serve; within 60 status_is '.standing == "enforced" and .floors_w == 4800' || unfit "the cluster does not settle"
sleep 20; bmc n4 '{"on": false}'; within 60 wl node off n4 2>/dev/null || unfit "the node is not off"
limit() { wl limit add grid 6kW --from "$(date -u -d '7 days' +%FT%TZ)" --for 2h || unfit "the limit is refused"; }
[ -n "${CONTROL:-}" ] || limit
wl node on n4 --no-wait || exit 1
[ -z "${CONTROL:-}" ] || limit
within 30 enforced
