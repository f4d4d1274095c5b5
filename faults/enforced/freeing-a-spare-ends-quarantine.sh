#!/bin/bash
# Eight stuck devices are quarantined, and their job idles. Their agents restart at another address, with no reboot. As `status` advises, the operator frees the earlier addresses with `node off --spare`.
# Right (device.md: a restart ends no quarantine): the machines that are served stay quarantined, since they were never off. CONTROL=1 frees nothing.
# Wrong: the quarantine ends, and the devices are set to 165kW under an "enforced" 150kW, with no warning.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
eight() { bg eight "$WL" node --name 'n[01-08]' --listen "$1:7401" --demand "$2"; }
quarantined() { [ "$(wl node list --state quarantined | grep -c '^n0')" = 8 ]; }
CAP=150kW roots --device inband; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[09-64]'; eight "$NET.21" 3kW; all_answer; sleep 3
wl device hold 'n[01-08]' 3.1kW >/dev/null; within 20 quarantined || unfit "the devices were not caught"
stop eight; eight "$NET.21" 1kW; within 30 status_is '.standing == "enforced"' || exit 2
stop eight; eight "$NET.22" 1kW; sleep 12; all_answer; quarantined || exit 1
[ -n "${CONTROL:-}" ] || within 30 wl node off --spare 'n[01-08]' --wait 20s || exit 2
sleep 5; wl status; echo "the devices are set to $(sum)W"
quarantined && settings_are '<= 150000'
