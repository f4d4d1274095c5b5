#!/bin/bash
# Four nodes share 9kW behind one BMC, with `auth: basic`. For 2 s the BMC refuses the right password, as when its directory server is away or it restarts its web service. It takes a second over each refusal.
# Right (redfish.md: a refused password "is tried once more after a minute"): the agent is back within 90 s, as under 0.6.0, and a lower cap is then met.
# Wrong: two calls were under way, and use up both tries. The agent never asks that BMC again, even after a restart, so no lowering reaches its nodes. CONTROL=1 has one node behind each BMC.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/bmclib.sh"
bmcs control 4 $((CONTROL ? 1 : 4)); echo 'auth: basic' >>"$D/redfish.yaml"
CAP=13kW cluster enforce; serve; all_answer; within 60 limits_are '> 12000' || unfit "the limits do not rise"
bmc n1 '{"accounts": {"capper": "other"}, "refusal_takes": 1}'
within 10 seen_is '.[0].wrong_passwords > 0' || unfit "the password is not tried"
sleep 1; bmc n1 '{"accounts": {"capper": "secret"}}'; sleep 70
wl cap set 6kW --no-wait || unfit "the cap is refused"
within 20 limits_are '<= 6000'; fits=$?; tell "90 s later"; wl status; cat "$D/agent.log"; exit $fits
