#!/bin/bash
# Four nodes are enforced behind one BMC, with `auth: basic`. The password is changed on the BMC, and not yet in the file. The BMC takes 3 s to refuse it.
# Right (redfish.md): the BMC gets at most two wrong passwords. Three lock the account on some.
# Wrong: two calls are under way at the first refusal, and the password is tried once more after a minute. CONTROL=1 uses sessions.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/bmclib.sh"
bmcs control 4 4; [ -n "${CONTROL:-}" ] || echo 'auth: basic' >>"$D/redfish.yaml"
CAP=13kW cluster enforce; serve; all_answer; sleep 10
bmc n1 '{"accounts": {"capper": "new"}, "refusal_takes": 3}'
sleep 80; echo "the BMC saw $(seen '.[0].wrong_passwords') wrong passwords"; seen_is '.[0].wrong_passwords <= 2'
