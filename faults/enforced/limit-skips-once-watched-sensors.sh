#!/bin/bash
# As parted-hall-skips-its-sensors, with no site. 16 watched nodes draw 49.6kW. They are capped, but their devices go on as before. Their rack is at once given a limit of 40kW.
# Right (C8): that limit is not called enforced before the sensors have shown the nodes capped. CONTROL=1 adds it 8 s later.
# Wrong: only a hall's word to its site counts such nodes as watched. The cluster itself calls the limit enforced within milliseconds, and its cap too.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
CAP=130kW roots --device bmc; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[17-64]'; bg rack "$WL" node --name 'n[01-16]' --listen "$NET.21:7401"; sleep 4
wl node set 'n[01-16]' --mode watch || exit 2; sleep 6
wl device hold 'n[01-16]' 3.1kW && wl node set 'n[01-16]' --mode simulate --no-wait || exit 2
[ -z "${CONTROL:-}" ] || sleep 8
wl circuit add rack 'n[01-16]' 40kW --wait 8s; code=$?; wl status; echo "circuit add exited $code, and the machine has $(sum) W"; ((code == 5))
