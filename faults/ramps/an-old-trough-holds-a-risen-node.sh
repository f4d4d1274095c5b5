#!/bin/bash
# No fault, `ramp set 60kW/min`, far under the cap. 48 of a job's 64 nodes, two at a time over 36 s, pause for half a second at 1.8kW and go on at 2.7kW in place of 3kW. At 50 s the other 16 fall to 1.9kW.
# Right (limits.md: the sum "follows the draw down", and no further): the 48 keep their watts. CONTROL=1 leaves the pauses out.
# Wrong: the fall of the 16 notes those of long ago, at their old depth. The 48 are cut to 1.8kW, and get back only at the rate.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/ramplib.sh"
ramped "${DEVICE:-inband}" 60 62 <<'X'
group(64, lambda t: 3000, "other")
for i in range(24): group(2, lambda t, i=i: 3000 if t < 2 + 1.5 * i else 1800 if t < 2.5 + 1.5 * i and not CONTROL else 2700, "steady")
group(16, lambda t: 3000 if t < 50 else 1900, "steady")
X
# shellcheck disable=SC2154
((lacked < 200))
