#!/bin/bash
# Four sound nodes are enforced through their BMCs. `node test` begins while the cap leaves them a little less than the test's 1.437kW. The cap is then raised to 12.4kW, and they are busy throughout.
# Right (quarantine.md: a test takes "20 to 40 s behind a BMC", and waits only for a minimum, a sensor or room): all pass within 2 minutes of the raise.
# Wrong: so small a raise is never worth a write, and no lower setting is a test. The jobs stay at 1.4kW for good. CONTROL=1 raises the cap before the test.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/bmclib.sh"
bmcs control 4; CAP=12.4kW cluster enforce; serve; all_answer
within 60 enforced && sleep 20 && wl cap set 5.65kW || unfit "the cap is not lowered"
[ -z "${CONTROL:-}" ] || { wl cap set 12.4kW; sleep 20; }
wl node test 'n[1-4]' --no-wait; sleep 10; tell "before the raise"; wl cap set 12.4kW || unfit "the cap is not raised"
wl node test 'n[1-4]' --wait 120s; passed=$?
tell "at the end"; seen '.[].writes'; wl why n1; exit $passed
