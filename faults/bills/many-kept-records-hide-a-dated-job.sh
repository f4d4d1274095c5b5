#!/bin/bash
# After a backup, 14,000 jobs run and end on 500 nodes within a minute. The roots are restored, and keep jobs.db. The scheduler then dates, twice, ten jobs of which they never heard.
# Each ran alone on a spare node, or beside four of the others.
# Right (bills.md): "Dates that come within an hour ... add jobs that the roots never heard of", or there is a gap.
# Wrong: the call succeeds, but the jobs get no record and no gap, and their neighbours pay for them.
# CONTROL=1 runs 4,000 jobs.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/manylib.sh"; . "$(dirname "$0")/truthlib.sh"
steady 510; backup
many <<'E'
before, began = [], time.time()
for k in range(2 if control else knob("ROUNDS", 7)):
    jobs = [dict(id="j%d-%d-%d" % (k, n, i), nodes=node(n), shares=[dict(gpus=1)]) for n in range(1, 501) for i in range(4)]
    ok("/v1/jobs/reconcile", dict(jobs=jobs, started=[dict(id=j["id"], ago_ms=0) for j in jobs], ended=[dict(id=j["id"], ago_ms=0) for j in before])); before = jobs; time.sleep(6)
ok("/v1/jobs/reconcile", dict(jobs=[], ended=[dict(id=j["id"], ago_ms=0) for j in before])); time.sleep(15)
E
restore_keeping_records; sleep 15
many <<'E'
beside, = runs(name="j1-1-0")
lost = [dict(id="lost%d" % n, nodes=node(n), shares=[dict(gpus=4)], started=beside["started"], ended=beside["ended"]) for n in range(496, 506)]
for _ in range(2):
    ok("/v1/jobs/reconcile", dict(jobs=[]))
    ok("/v1/jobs/dates", {"from": iso(seconds(beside["started"]) - 1), "until": iso(time.time()), "runs": lost}); time.sleep(10)
found = runs(name="lost")
for r in found + runs(name="j1-500-0"): print({k: r.get(k) for k in ("id", "energy_j", "measured_s", "gap_s")})
print("warnings:", ok("/v1/status")["warnings"]); sys.exit(len(found) != len(lost))
E
