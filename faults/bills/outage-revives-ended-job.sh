#!/bin/bash
# As restore-bill, but the manager is down too for the 6 s before the restore, so that the nodes get no grant at the end of the lost time.
# Right: A, which ended long before, is not taken to have run on.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; cd "$D" || exit 2
{ wl job start A 'n[01-16]' --account alice; sleep 5; wl backup b; sleep 5; wl job end A; wl job start B 'n[01-16]' --account bob; sleep 3; wl job end B; } >/dev/null
stop manager; sleep 6
kill $PID_root1 $PID_root2 $PID_root3; wait $PID_root1 $PID_root2 $PID_root3; restoring=()
for n in 1 2 3; do mv "data-$n" "lost-$n"; wl restore --live b --id $n --data "data-$n" --cap 190kW --exit 2>/dev/null & restoring+=($!); done
wait "${restoring[@]}"; for n in 1 2 3; do root $n; done
bg manager "$WL" manager --id 1 --listen "$NET.10:0"; confirm; sleep 12; wl job end A --no-wait >/dev/null # as the next reconciliation would
sleep 4; try job show A
wl job show A --json | python3 -c 'import json, sys; sys.exit(json.load(sys.stdin)["measured_s"] > 13)'
