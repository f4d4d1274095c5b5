#!/usr/bin/env bash
# After a power cut, root 3 of three stays dead. Root 1 is run by hand with --without, "in place of its unit", as recovery.md has it, and the nodes get their watts.
# The operator then ends that command and starts the unit at once. The unit has a RUNTIME_DIRECTORY, and `sudo -u wattlease` has none, so here they have two.
# Right: "You may always restart just the process, within 2 s. It takes part again at once" (roots.md), and only a reboot needs --without again (recovery.md). No node falls.
# Wrong: the unit does not find the ticket in /dev/shm, takes its machine for rebooted, and waits for root 3. All nodes fall to their floors, and stay there.
# CONTROL=1 gives both the same directory.
NODES='n[01-16]'; source "$(dirname "$0")/../lib/lib.sh"
CAP=38kW up
kill -9 "$PID_root1" "$PID_root2" "$PID_root3"; wait "$PID_root1" "$PID_root2" "$PID_root3" 2>/dev/null; rebooted
within 10 settings_are '< 20000' || unfit "no node falls"
by_hand=$RUNTIME_DIRECTORY; [[ ${CONTROL:-} ]] || { by_hand+=/shm; mkdir "$by_hand"; }
root 2; RUNTIME_DIRECTORY=$by_hand root 1 --without 3
within 30 settings_are '> 37000' || unfit "the roots do not go on"; sleep 3
stop root1; root 1
throughout 8 settings_are '> 30000'; fell=$?
((fell == 0)) || sleep 10
wl root list; echo "the settings are $(sum) W under a cap of 38000 W"; exit $fell
