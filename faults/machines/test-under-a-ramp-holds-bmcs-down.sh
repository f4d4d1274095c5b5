#!/bin/bash
# Four sound, busy nodes are enforced through their BMCs, under a loose cap and a ramp of 6kW/min. An operator says `node test`.
# Right (quarantine.md: under a ramp "allow some minutes behind a BMC"): all pass in 5 minutes, which is more than one round of 16 turns, and get their watts back.
# Wrong: a step or a passed node makes the ramp trim the others to 1.4kW, just under the test's 1.437kW. So small a raise is never worth a write, and no lower setting is a test.
# Their jobs stay there for good, and `why` says that the watts are on their way. CONTROL=1 sets no ramp.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/bmclib.sh"
bmcs control 4; cluster enforce; serve; all_answer
within 60 enforced || unfit "the cap is not enforced"
[ -n "${CONTROL:-}" ] || wl ramp set 6kW/min || unfit "no ramp"
wl node test 'n[1-4]' --wait 300s; passed=$?
tell "at the end"; seen '.[].writes'; wl why n1; exit $passed
