#!/bin/bash
# In a rolling upgrade from $FORMAT6, roots 1 and 2 are new when root 3 dies. They are then restarted with `--without 3`, with no reboot. A job runs for 8 s.
# Right (deploying.md: "they switch at once"): it is billed, and the release refuses their data. Wrong: they resume by their tickets and never switch.
# CONTROL=1 takes the tickets away, as a reboot would.
NEW=$WL WL=$FORMAT6; . "$(dirname "$0")/../lib/lib.sh"
up; WL=$NEW
for n in 1 2; do stop root$n; root $n; sleep 5; done; stop root3; sleep 2
stop root1; stop root2; [ ! "$CONTROL" ] || rebooted; root 1 --without 3; root 2 --without 3; sleep 5
stop manager; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; stop agent; agent "$NODES"; sleep 6
wl job start 1 'n[01-16]' >/dev/null || exit 2; sleep 8; wl job end 1 >/dev/null || exit 2; sleep 4; try status; try job show 1
wl job show 1 --json | jq -e '.measured_s > 6' || exit 1
stop root1; timeout 3 "$FORMAT6" root --id 1 --data "$D/data-1" 2>&1 | grep 'it has format 7'
