#!/bin/bash
# Eight agents once moved to another address, so a floor is still reserved for each earlier one. Their devices then stick at 3.1kW, and are caught. The agents restart in place, and the job idles.
# Right (device.md: a restart ends no quarantine): the stuck devices and all other settings fit the cap, or it is not called enforced. CONTROL=1 leaves the move out.
# Wrong: the quarantine ends, and the devices are set to 155.5kW under an "enforced" 150kW, with no warning of them.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
eight() { bg eight "$WL" node --name 'n[01-08]' --listen "$1:7401" --demand "$2"; }
quarantined() { [ "$(wl node list --state quarantined | grep -c '^n0')" = 8 ]; }
CAP=150kW roots --device inband; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[09-64]'
[ -n "${CONTROL:-}" ] || { eight "$NET.22" 3kW; all_answer; stop eight; }
eight "$NET.21" 3kW; sleep 8; all_answer
wl device hold 'n[01-08]' 3.1kW >/dev/null; within 20 quarantined || unfit "the devices were not caught"; sleep 3
stop eight; eight "$NET.21" 1kW; sleep 16
wl status; echo "the devices are set to $(sum)W"
quarantined && { settings_are '<= 150000' || status_is '.standing != "enforced"'; }
