#!/bin/bash
# No fault, `ramp set 60kW/min`, far under the cap. A steady job draws 3kW on 64 nodes. Another has 64 too: 48 of them finish their part, two at a time over 36 s, and the last 16 finish together at 44 s.
# Right (limits.md: the sum "follows the draw down", and no further): the steady job keeps its watts. CONTROL=1 leaves the last 16 busy.
# Wrong: the early falls wait to be noted, though their watts have long left the ramp. The last fall notes them all, and the steady job pays.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/ramplib.sh"
ramped "${DEVICE:-inband}" 60 60 <<'X'
group(64, lambda t: 3000, "steady")
for i in range(24): group(2, lambda t, i=i: 3000 if t < 2 + 1.5 * i else 1900, "sweep")
group(16, lambda t: 3000 if t < 44 or CONTROL else 1900, "sweep")
X
# shellcheck disable=SC2154
((lacked < 100))
