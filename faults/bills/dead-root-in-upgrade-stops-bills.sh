#!/bin/bash
# Two roots of $FORMAT6 are upgraded, and the third dies before its turn. The manager and the agents are upgraded, and a job runs for 15 s. The third root then returns upgraded.
# Right: the job has its energy, which its agents still know. Wrong: all of it is a gap. CONTROL=1 upgrades the third root at once.
NEW=$WL WL=$FORMAT6; . "$(dirname "$0")/../lib/lib.sh"
up; WL=$NEW; for n in 1 2; do stop root$n; root $n; sleep 8; done; stop root3; [ ! "$CONTROL" ] || root 3
stop manager; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; stop agent; agent "$NODES"; sleep 12
wl job start 1 'n[01-16]' || exit 2; sleep 15; wl job end 1 || exit 2
[ "$CONTROL" ] || root 3; sleep 15; try job show 1
wl job show 1 --json | jq -e '.measured_s > 12'
