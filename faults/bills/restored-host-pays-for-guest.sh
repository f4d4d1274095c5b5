#!/bin/bash
# After a backup, a guest has all of a host's nodes for 10 s. Its start notice is lost, so their grants name the host until a list dates
# that start. The backup is then restored with jobs.db put back. Right: the two bills add up to no more than the nodes drew.
. "$(dirname "$0")/../lib/lib.sh"
up; cd "$D" || exit 2
list() { curl -sSf --noproxy '*' --cacert c/ca.pem -H "Authorization: Bearer $(cat c/admin.token)" --json "$1" "https://$NET.$(leader):7400/v1/jobs/reconcile" >/dev/null || exit 2; }
host='{"id": "host", "nodes": "n[01-16]"}' guest='{"id": "guest", "nodes": "n[01-16]", "priority": "high"}'
began=$EPOCHREALTIME; wl job start host 'n[01-16]' >/dev/null; list "{\"jobs\": [$host]}"; sleep 2; wl backup b >/dev/null; sleep 11
list "{\"jobs\": [$host, $guest], \"started\": [{\"id\": \"guest\", \"ago_ms\": 9000}]}"; sleep 1; wl job end guest >/dev/null; sleep 3
for n in 1 2 3; do stop root$n; done; restoring=()
for n in 1 2 3; do mv "data-$n" "lost-$n"; mkdir "data-$n"; cp "lost-$n/jobs.db" "data-$n"; wl restore --live b --id $n --data "data-$n" --cap 200kW --exit 2>/dev/null & restoring+=($!); done
wait "${restoring[@]}"; for n in 1 2 3; do root $n; done; confirm
list "{\"jobs\": [$host]}"; sleep 5; wl job end host >/dev/null; ended=$EPOCHREALTIME; sleep 4; try job show host; try job show guest
{ wl job show host --json; wl job show guest --json; } | python3 -c '
import json, sys
host, guest = (json.loads(line)["measured_s"] for line in sys.stdin); lasted = float(sys.argv[2]) - float(sys.argv[1])
print(f"the host pays for {host:.1f} s and the guest for {guest:.1f} s, of {lasted:.1f} s")
sys.exit(not (guest > 9 and host > 10 and host + guest < lasted + 0.2))' "$began" "$ended"
