#!/bin/bash
# Job A runs during a backup, and ends 5 s later. The site then loses power: the agents restart, and the roots are restored by the runbook. The first
# list says that A does not run. As its nodes' new agents know of no earlier job, the roots take it that A "ran on", and bill it up to that list.
# Right: "A job that ran during the backup is billed again only if its nodes or the scheduler's list show that it ran on" (docs/past.md), so A
# has at most its 10 s. CONTROL=1 leaves the agents running. KEEP=1 puts each jobs.db back, and the right record in it is replaced.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; cd "$D" || exit 2
{ wl job start A 'n[01-16]' --account alice; sleep 5; wl backup b; sleep 5; wl job end A; } >/dev/null || exit 2
sleep 5; try usage
for n in 1 2 3; do stop root$n; done; rebooted; [ -n "$CONTROL" ] || stop agent
sleep 10; [ -n "$CONTROL" ] || agent "$NODES"; restoring=()
for n in 1 2 3; do
	mv "data-$n" "lost-$n"; [ -z "$KEEP" ] || { mkdir "data-$n"; cp "lost-$n/jobs.db" "data-$n"; }
	wl restore --live b --id $n --data "data-$n" --cap 190kW --exit 2>/dev/null & restoring+=($!)
done
wait "${restoring[@]}"; for n in 1 2 3; do root $n; done
confirm; sleep 22
curl -sSf --noproxy '*' --cacert c/ca.pem "https://$NET.$(leader):7400/v1/jobs/reconcile" -o /dev/null \
	-H @<(printf 'Authorization: Bearer %s' "$(cat c/admin.token)") -d '{"jobs": []}' || exit 2
sleep 6; try usage; try job show A
wl usage --json | python3 -c 'import json, sys; sys.exit(any(r["node_s"] > 16 * 13 for r in json.load(sys.stdin)["rows"]))'
