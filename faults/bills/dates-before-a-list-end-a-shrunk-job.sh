#!/bin/bash
# A job on four nodes is in a backup, with a priority and a maximum that an operator gave it. It then shrinks to two, and the roots are restored, each with its jobs.db.
# The scheduler's dates, which say that it still runs, come just before its first list.
# Right: the job goes on, with the priority and the maximum that the backup has. Wrong: the dates end it, and the list starts a new job that has neither.
# CONTROL=1 sends the list first.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/restorelib.sh"; . "$(dirname "$0")/manylib.sh"; . "$(dirname "$0")/truthlib.sh"
CAP=200kW; steady 8
scheduler <<'E'
jobs["first"] = dict(notice=dict(id="7", nodes=span(1, 4)), started=time.time()); ok("/v1/jobs/start", jobs["first"]["notice"])
ok("/v1/jobs/priority", dict(id="7", priority="high")); ok("/v1/jobs/set", dict(id="7", max_w=2800)); time.sleep(3); reconcile()
E
backup
scheduler <<'E'
time.sleep(3); jobs["first"]["ended"] = now = time.time(); jobs["7"] = dict(notice=dict(id="7", nodes=span(1, 2)), started=now)
ok("/v1/jobs/start", dict(jobs["7"]["notice"], resize=True)); time.sleep(3)
E
restore_all TERM
scheduler <<'E'
time.sleep(4); before = ok("/v1/jobs")["jobs"]; print("restored:", before)
if not before: unfit("the backup lacks the job")
if not control:
    dated = [dict(j["notice"], **{edge: iso(j[edge]) for edge in ("started", "ended") if edge in j}) for j in jobs.values()]
    ok("/v1/jobs/dates", {"from": iso(jobs["first"]["started"] - 1), "until": iso(time.time()), "runs": dated}); print("dated:", ok("/v1/jobs")["jobs"])
reconcile(); time.sleep(2); after = ok("/v1/jobs")["jobs"]; print("listed:", after); bill("7")
sys.exit(not after or any(after[0].get(k) != before[0].get(k) for k in ("priority", "max_w")))
E
