#!/bin/bash
# A job runs while a script restarts the two managers and then the agents with SIGTERM, as in an upgrade, 0.3 s apart. Each is back at once, and no lease is lost.
# Right (past.md): takeovers lose no energy, and even a killed agent loses only its last 0.6 s and the time that it is down. So the gap is under 1 s. CONTROL=1 restarts them 2 s apart.
# Wrong: the bill lacks 1.6 to 3.7 s of every node.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
manager() { bg "manager$1" "$WL" manager --id "$1" --listen "$NET.10:741$1"; }
nodes() { bg agent "$WL" node --name "$NODES" --listen "$NET.20:7401" --demand 2.5kW; }
pause=0.3; [ -z "${CONTROL:-}" ] || pause=2
roots; manager 1; manager 2; nodes; sleep 3
for job in 1 2 3; do
	wl job start $job "$NODES" >/dev/null || exit 2; sleep 4
	for n in 1 2; do stop "manager$n"; manager $n; sleep $pause; done
	stop agent; nodes; sleep 3; wl job end $job >/dev/null
	gap=$(wl job show $job --json | jq '(.gap_s // 0) * 1000 | round'); echo "job $job has a gap of $gap ms"
	((gap < 1000)) || exit 1
done
