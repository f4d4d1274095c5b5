#!/bin/bash
# Under `ramp set 10kW/min`, all roots are paused for 2.5 s. No lease runs out: the settings are whole when the roots wake. They then take the
# enclave for fallen, and cut every node to its floor, from where the machine needs over 8 minutes to return.
# Right: nodes that kept their leases keep their settings, as they do with no ramp. CONTROL=1 leaves the ramp off.
. "$(dirname "$0")/../lib/lib.sh"
up; wl job start a "$NODES" >/dev/null; sleep 2; [ "$CONTROL" ] || wl ramp set 10kW/min >/dev/null; sleep 3
before=$(sum); kill -STOP $PID_root1 $PID_root2 $PID_root3; sleep 2.5; woke=$(sum); kill -CONT $PID_root1 $PID_root2 $PID_root3; sleep 10
after=$(sum); echo "settings: $before W before, $woke W as the roots woke, $after W 10 s later"; ((after >= 158000))
