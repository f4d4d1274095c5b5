#!/bin/bash
# Job A runs during a backup and ends 5 s later; B runs after it. Then all roots are restored by the runbook in deploying.md.
# Right: A is not billed or "throttled by the cap" for time after its end, and `usage` has B or says which hours are lost.
# 541ef50: A has 58 s for 10, and B is gone with no note.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; cd "$D" || exit 2
{ wl job start A 'n[01-16]' --account alice; sleep 5; wl backup b; sleep 5; wl job end A; wl job start B 'n[01-16]' --account bob; sleep 20; wl job end B; } >/dev/null
sleep 7; try usage
kill $PID_root1 $PID_root2 $PID_root3; wait $PID_root1 $PID_root2 $PID_root3; restoring=()
for n in 1 2 3; do mv "data-$n" "lost-$n"; wl restore --live b --id $n --data "data-$n" --cap 190kW --exit 2>/dev/null & restoring+=($!); done
wait "${restoring[@]}"; for n in 1 2 3; do root $n; done
confirm; sleep 20; wl job end A --no-wait >/dev/null # as the next reconciliation would
sleep 8; try usage | tee said; try job show A
wl job show A --json | python3 -c 'import json, sys; sys.exit(json.load(sys.stdin)["measured_s"] > 13)' && grep -qiE 'bob|lost|lack|missing' said
