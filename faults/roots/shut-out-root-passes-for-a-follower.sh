#!/bin/bash
# Root 3 of a cluster of $FORMAT6 is paused. The others reboot into the new version with `--without 3`, and switch formats. Root 3 then wakes, and is shut out.
# Right (roots.md): `root list` does not call it a follower, `root can-stop 1` says no, and it does not panic. Wrong: it passes for a follower. CONTROL=1 leaves it paused.
NEW=$WL WL=$FORMAT6; . "$(dirname "$0")/../lib/lib.sh"
up; kill -STOP "$PID_root3"; stop root1; stop root2; rebooted; WL=$NEW; root 2; root 1 --without 3; sleep 8
wl cap set 150kW --reason test || exit 2
[ "$CONTROL" ] || kill -CONT "$PID_root3"
sleep 20; try root list; try status; try root can-stop 1
! wl root can-stop 1 && wl root list --json | jq -e '.[2].state != "follower"' && ! grep '^panic' "$D/root3.log"
