#!/bin/bash
# One root of three is dead. The processes of the other two are restarted, as by a patch and as by a crash, one at a time and then together.
# Right: no node falls and no change is lost, and `root can-stop` tells a reboot apart. f1db4f7 waits for the dead root, with all nodes at their floors.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/fallslib.sh"
machine
wl root can-stop 3 || exit 1
stop root3; sleep 2
wl root can-stop 1; (($? == 1)) && wl root can-stop 3 || exit 1
for n in 1 2; do stop root$n; root $n; sleep 4; done
for n in 1 2; do v=PID_root$n; kill -9 "${!v}"; sleep 0.5; root $n; sleep 4; done
kill -9 "$PID_root1" "$PID_root2"; sleep 0.5; root 1; root 2; sleep 5
wl root list; steady || exit 1
stop root2; rebooted; root 2; sleep 3
wl root list | grep 'waiting for roots \[3\]'
