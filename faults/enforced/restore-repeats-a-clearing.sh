#!/bin/bash
# Eight quarantined devices are cleared while their agents are paused, and a backup is taken. They resume, are caught again, and their job idles. The backup is restored; the agents run throughout.
# Right: the second quarantine stands, since the agents know of it and nobody has cleared it. CONTROL=1 takes the backup once the agents have heard of the clearing.
# Wrong: the old clearing ends it, and the devices are set to 165kW under an "enforced" 150kW.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/restorelib.sh"
eight() { [ -z "${PID_eight:-}" ] || stop eight; bg eight "$WL" node --name 'n[01-08]' --listen "$NET.21:7401" --demand "$1"; }
quarantined() { [ "$(wl node list --state quarantined | grep -c '^n0')" = 8 ]; }
catch() { eight 3kW; within 20 status_is '.standing == "disobeyed"' && within 10 quarantined || exit 2; eight 1kW; within 40 status_is '.standing == "enforced"' || exit 2; }
CAP=150kW roots --device inband --feed 200kW; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[09-64]'; eight 1kW; all_answer
wl device hold 'n[01-08]' 3.1kW >/dev/null; catch
[ -n "${CONTROL:-}" ] || kill -STOP "$PID_eight"
wl node clear 'n[01-08]' --no-wait || exit 2; sleep 3; wl backup "$D/b" || exit 2; kill -CONT "$PID_eight"; sleep 5
catch; restore_all KILL; wl cap set 150kW --no-wait; within 60 status_is '.standing == "enforced"' || exit 2
sleep 8; wl status; echo "the devices are set to $(sum)W"
quarantined && settings_are '<= 150000'
