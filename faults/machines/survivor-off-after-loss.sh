#!/bin/bash
# Root 1 has run for half a minute when the other two disks are lost, and it is not restarted. n64's agent is paused as the loss is accepted,
# which stands for one that the old manager still serves or whose announcements are lost. `node off n64` is said at once.
# Right: the survivor listens for 20 s from the recovery, even if that is over sooner, so the agent is heard when it goes on 18 s later. CONTROL=1 pauses it for 8 s.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-63]'; agent n64 64; sleep 25
kill -STOP "$PID_agent64"; stop root2; stop root3; rm -r "$D/data-2" "$D/data-3"; sleep 5
root 2 --accept-loss --cap 190kW; root 3; wl token whoami --timeout 30s >/dev/null || exit 2; [ "$(leader)" = 1 ] || exit 2
(sleep $((CONTROL ? 8 : 18)); kill -CONT "$PID_agent64") &
wl node off n64 --timeout 40s; (($? == 1))
