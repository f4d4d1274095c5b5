#!/bin/bash
# A cluster has the records of 500,000 jobs, under a month of a large site. Each root in turn gets a new disk, by the manual: stop it, `root replace`, start it, and wait until
# `root list` calls it a follower. That and `root replace` look only at the log, while a new root takes far longer to copy jobs.db.
# So the last whole copy is set aside, most records are gone, and the next `backup` exits 0 and overwrites the good one.
# Right: `usage` has every job afterwards, or `root replace` refuses until it would. It waits 3 s more after each root, and with CONTROL=1 43 s.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; roots; cd "$D" || exit 2
python3 - "$NET.$(leader)" "${LISTS:-250}" <<'P' || exit 2
import http.client, json, ssl, sys, time
tls = ssl.create_default_context(cafile="c/ca.pem"); tls.check_hostname = False
auth = {"Authorization": "Bearer " + open("c/admin.token").read().strip(), "Content-Type": "application/json"}
for k in range(int(sys.argv[2]) + 1):
    jobs = [{"id": f"{k}-{i}", "nodes": f"n{i % 64 + 1:02}", "account": f"a{i % 5}"} for i in range(2000 * (k < int(sys.argv[2])))]
    while True:
        c = http.client.HTTPSConnection(sys.argv[1], 7400, context=tls); c.request("POST", "/v1/jobs/reconcile", json.dumps({"jobs": jobs}), auth); r = c.getresponse()
        if r.status == 200: break
        if r.status < 429: sys.exit(r.read())
        time.sleep(.2)
P
runs() { wl usage --json --timeout 60s | python3 -c 'import json, sys; print(sum(r["jobs"] for r in json.load(sys.stdin)["rows"]))'; }
sleep 15; before=$(runs); try backup nightly
for n in 1 2 3; do
	stop root$n; until wl root replace --id $n --data "data-$n"; do sleep 0.5; done
	root $n; until wl root list | grep -qE "^$n .*(follower|leader)"; do sleep 0.2; done
	echo "$(date +%T) root $n has caught up"; sleep "${PAUSE:-3}"; [ -z "$CONTROL" ] || sleep 40
done
sleep 20; try usage; try backup nightly; after=$(runs); echo "$before runs before, $after after"; ((before > 0 && after == before))
