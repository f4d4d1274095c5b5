#!/bin/bash
# Four nodes are enforced behind one BMC, with `auth: basic`. The password is changed on the BMC, and not yet in the file. The BMC delays its answer to a wrong one by 6 s, to slow guessing down.
# Right (redfish.md: "It is tried once more after a minute, and then not until its file changes"): the BMC gets at most two wrong passwords. Three lock the account on some.
# Wrong: a read gives up after 4 s, so the refusal is neither seen nor counted, and the password goes out again and again. CONTROL=1 has the BMC refuse after 3 s.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/bmclib.sh"
bmcs control 4 4; echo 'auth: basic' >>"$D/redfish.yaml"
CAP=13kW cluster enforce; serve; all_answer; sleep 10
bmc n1 "{\"accounts\": {\"capper\": \"new\"}, \"refusal_takes\": $((CONTROL ? 3 : 6))}"
within 10 seen_is '.[0].wrong_passwords > 0' || unfit "the password is not tried"
sleep 30; echo "the BMC saw $(seen '.[0].wrong_passwords') wrong passwords in 30 s"; cat "$D/agent.log"; seen_is '.[0].wrong_passwords <= 2'
