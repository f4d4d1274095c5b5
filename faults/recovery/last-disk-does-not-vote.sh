#!/bin/bash
# Root 4 is being added, and cannot vote while root 3 is paused. The cap is lowered. Then roots 1 and 2 lose their disks, and root 3 gets the operator's word.
# Right: the cluster goes on from root 4's log, which is the longest and has the lowering, and all four take part.
. "$(dirname "$0")/../lib/lib.sh"
roots; wl root add "$NET.4" || exit 2
kill -STOP "$PID_root3"; sleep 2; root 4; sleep 3
wl cap set 150kW --no-wait --reason "the last saved change" && wl root list | grep '^4 .*joining' || exit 2
sleep 1; kill -9 "$PID_root1" "$PID_root2" "$PID_root3" "$PID_root4"; wait 2>/dev/null; rebooted; rm -r "$D"/data-[12]
root 1; root 2; root 4; root 3 --accept-loss
wl history --timeout 30s | grep 'the last saved change' || exit 1
sleep 5; wl root list; (($(wl root list | grep -cE ' (leader|follower) +-$') == 4))
