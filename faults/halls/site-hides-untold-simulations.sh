#!/bin/bash
# A hall has one real node, and eight whose agents were given no mode, so they are simulated and may be real machines that nothing caps.
# Right: the site's `status` names the hall and that cause, and does not say that devices ignore their grants.
# Wrong: the site gives no cause. CONTROL=1 tells the agents to simulate, and expects no such warning.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sitelib.sh"; . "$(dirname "$0")/../lib/partslib.sh"
meter r1 caps; CAP=40kW cluster 1 enforce --boot 1.2kW; all_answer
wl site init "$D/site" --cap 40kW --roots "$NET.51,$NET.52,$NET.53" >/dev/null; create_roots site || unfit "the site does not serve"
at site hall add east 30kW >/dev/null && at site hall ticket east | wl site join - >/dev/null || exit 2
wl node add 's[1-8]' --min 1.2kW --max 3.1kW --no-wait >/dev/null && wl node-key 's[1-8]' >/dev/null || exit 2
bg simulated "$WL" node --name 's[1-8]' --listen "$NET.40:0" ${CONTROL:+--simulate}; all_answer; sleep 4
at site status | tee "$D/status"
[ -z "${CONTROL:-}" ] || { ! grep -q simulated_by_default "$D/status"; exit; }
grep -q 'in hall east, 8 nodes are simulated only because' "$D/status" && ! grep -qE 'ignores? (its|their) grants' "$D/status"
