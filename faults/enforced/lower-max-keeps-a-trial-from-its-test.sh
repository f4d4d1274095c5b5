#!/usr/bin/env bash
# Sixteen busy nodes have a registered maximum of 2.6kW, in a circuit with 425W a node above the floors. Their devices ignore their grants for 3 s, and are then mended.
# Right: the circuit has room for an eighth of their range, so their job tests them. Within 25 s they have the circuit's watts, and it is in force again.
# Wrong: they stay at their floors for 5 minutes, with the circuit NOT in force and their range kept from other nodes. CONTROL=1 leaves the maximum as it is.
source "$(dirname "$0")/../lib/lib.sh"
rack() { wl device show 'n[01-16]' --json | jq 'map(.setting_w) | add'; }
CAP=160kW; up --device inband
wl circuit add rack 'n[01-16]' 26kW || exit 2
[[ -n ${CONTROL:-} ]] || wl node set 'n[01-16]' --max 2.6kW || exit 2
wl device hold 'n[01-16]' 3.1kW && sleep 3 && wl device release || exit 2
end=$((SECONDS + 25))
until (($(rack) > 25000 || SECONDS >= end)); do sleep 1; done
wl status; wl circuit list; wl why n01
(($(rack) > 25000))
