#!/bin/bash
# A job runs on 64 nodes for 20 s, and its agents are then restarted in order, as in an upgrade. Later the three roots get new disks, one at a time and by the
# manual, each once the last has caught up. The job runs throughout, and then ends. With SHRINK=1 it gives up 48 nodes in place of the agents' restart.
# Right: "records outlast the loss of a minority of roots, and a root with a new disk fills it by itself": the bill has what `job show` had already shown, and all since.
# Wrong: roots copy only ended jobs, so all before the restart is lost and shows as a gap. CONTROL=1 leaves the last root its disk.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW up; began=$SECONDS; wl job start long 'n[01-64]' --account a >/dev/null; sleep 20; nodes=64
if [ "$SHRINK" ]; then
  nodes=16; curl -sS --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "https://$NET.1:7400/v1/jobs/reconcile" -d '{"jobs": [{"id": "long", "nodes": "n[01-16]"}]}'
else stop agent; agent 'n[01-64]'; fi
first=$((SECONDS - began)); sleep 50; try job show long # the agents have stopped repeating their tallies
for n in 1 2 3; do
  [ "$CONTROL" ] && [ $n = 3 ] && break
  stop root$n; sleep 2; try root replace --id $n --data "$D/data-$n"; root $n; sleep 8; try root list
done
wl job end long; want=$((2500 * (64 * first + nodes * (SECONDS - began - first)))); sleep 8; try job show long; try usage --csv
got=$(wl usage --csv | awk -F, '$1 == "a" { print $4 }'); echo "billed $got J of about $want"
((got > want * 93 / 100))
