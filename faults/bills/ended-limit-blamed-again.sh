#!/bin/bash
# The cap throttles a job throughout. A limit of 10 s comes and goes, and 100 s later the roots are restarted in turn.
# Right: the time blamed on the limit stays as it was. f1db4f7: it grows by about 10 s. CONTROL=1 restarts no root.
. "$(dirname "$0")/../lib/lib.sh"
blamed() { wl job show 1 --json | python3 -c 'import json, sys; print(int(sum(t["seconds"] for t in json.load(sys.stdin)["throttled_by"] if t.get("limit") == "dr")))'; }
CAP=150kW; up --device inband
wl job start 1 "$NODES" && sleep 5 && wl limit add dr 120kW --for 10s || exit 2
sleep 100; before=$(blamed) || exit 2
for n in 1 2 3; do [ "$CONTROL" ] || { stop root$n; sleep 2; root $n; }; sleep 2; done
sleep 20; after=$(blamed) || exit 2
echo "blamed on the limit: $before s, then $after s"
((after <= before + 1))
