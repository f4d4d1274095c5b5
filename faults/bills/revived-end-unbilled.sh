#!/bin/bash
# Job A runs during a backup and goes on running. The roots are restored, and its agents are restarted meanwhile. A runs 15 s more, and its epilog then
# reports its end, before any list. Its record then ends at the backup, and the energy that `job show` had just given is gone.
# Right (J5, J10): it is billed up to that notice. CONTROL=1 leaves the agents running.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; cd "$D" || exit 2
{ wl job start A 'n[01-16]' --account alice; sleep 3; wl backup b; } >/dev/null || exit 2
for n in 1 2 3; do stop root$n; done; [ -n "$CONTROL" ] || { stop agent; agent "$NODES"; }
restoring=()
for n in 1 2 3; do
	mv "data-$n" "lost-$n"; wl restore --live b --id $n --data "data-$n" --cap 190kW --exit 2>/dev/null & restoring+=($!)
done
wait "${restoring[@]}"; for n in 1 2 3; do root $n; done
confirm; sleep 15; try job show A
wl job end A || exit 2
sleep 6; try usage; try job show A
wl usage --json | python3 -c 'import json, sys; sys.exit(sum(r["node_s"] for r in json.load(sys.stdin)["rows"]) < 16 * 17)'
