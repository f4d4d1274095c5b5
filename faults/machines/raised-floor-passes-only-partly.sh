#!/bin/bash
# A sound real node has two CPUs and four GPUs, and a range of 1.44kW to 3.14kW. Its floor is 2kW. `node test` is run under a load that wants all of every part.
# Right (quarantine.md: it passes only `partly` unless the load wants clearly more from every part; "It needs a sixteenth of the range above the floor"): it passes.
# Wrong: "partly", exit 5, and "the load left a part idle ... test again", which no load can mend. CONTROL=1 leaves the floor at the lowest setting.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/partslib.sh"
package r1 0; package r1 1; for n in 1 2 3 4; do gpu r1 $n; done; meter r1
cluster 1 enforce --rest 200W; all_answer; sleep 3
[ -n "${CONTROL:-}" ] || wl floor set r1 2kW || unfit "the floor is refused"
show() { while sleep 0.3; do cat "$T"/r1/sys/{class/powercap/*/constraint_0_power_limit_uw,devices/0*/hwmon/*/power1_cap} | awk '{ printf "%d ", $1 / 1e6 } END { print "" }'; done; }
sleep 3; bg limits show
wl node test r1 --wait 60s; right=$?
echo "the limits were:"; uniq "$D/limits.log"
((right == 0))
