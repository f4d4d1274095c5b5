#!/bin/bash
# Root 3 is stopped late one day, while three jobs run. One ends that day, and two the next. 36 busy days follow (skew.py shifts the
# roots' wall clocks). Root 3 returns, guesses that all three ended when it stopped, and seals that day with them while it copies the others.
# Its totals have more jobs, so they replace the true ones on every root: the two are billed twice, and the other loses 45% of its bill.
# Right: the sealed days' bills stay as they were. CONTROL=1 leaves root 3 running.
. "$(dirname "$0")/../lib/lib.sh"
root() { local n=$1; shift; bg "root$n" python3 "$(dirname "$0")/../lib/skew.py" $((day * 86400)) "$WL" root --id "$n" --data "$D/data-$n" "$@"; }
next() { ((++day)); python3 - $((day * 86400)) $(pgrep -P "$PID_root1,$PID_root2,$PID_root3") <<'X'
import struct, sys
for pid in sys.argv[2:]: # the shift that skew.py left in this child
    end = int(next(l for l in open(f'/proc/{pid}/maps') if '[vdso]' in l).split()[0].split('-')[1], 16)
    with open(f'/proc/{pid}/mem', 'r+b', 0) as mem: mem.seek(end - 18); mem.write(struct.pack('<i', int(sys.argv[1])))
X
sleep 0.5; }
busy() { python3 -c 'import json, sys; print(json.dumps({"jobs": [{"id": "%s-%0100d" % (sys.argv[1], i), "name": "x" * 250, "account": "rest", "nodes": "n%02d" % (i % 64 + 1)} for i in range(2000)]}))' $day |
	curl -sS --noproxy '*' --cacert "$D/c/ca.pem" -H "Authorization: Bearer $(cat "$D/c/admin.token")" "https://$NET.1:7400/v1/jobs/reconcile" -d @- -o /dev/null; }
bills() { wl usage --since 60d --csv | grep -v -e ^rest -e ^account | cut -d, -f1,2,4 | sort | xargs; }
day=0; up
wl job start 1 'n[01-24]' --account physics >/dev/null; wl job start 2 'n[25-48]' --account physics >/dev/null; wl job start 3 'n[49-64]' --account biology >/dev/null; sleep 7
[ "$CONTROL" ] || stop root3
sleep 1; wl job end 3 >/dev/null; sleep 2; next; wl job end 1 >/dev/null; wl job end 2 >/dev/null; sleep 2
while ((day < 38)); do next; busy; done; sleep 7
before=$(bills); [ "$CONTROL" ] || root 3; sleep 20; after=$(bills)
echo "account, jobs, joules before root 3 returned: $before"; echo "and after: $after"; [ "$before" = "$after" ]
