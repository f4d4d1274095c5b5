#!/bin/bash
# Jobs move to other nodes, by notices with `resize`, in the seconds before a backup. They end 8 s after it, are listed and dated, and their records are right.
# The roots are then restored, each with its jobs.db, and the scheduler lists and dates all jobs, twice.
# Right (bills.md): each bill is within 1% or has a gap for the difference.
# Wrong: the record ends at the move. The time on the second node is billed to nobody, and there is no gap.
# The move began a second run, which the dates after the backup joined to the first. The bill stays right without those dates. CONTROL=1 leaves the restore out.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/restorelib.sh"; . "$(dirname "$0")/manylib.sh"; . "$(dirname "$0")/truthlib.sh"
CAP=200kW; steady 16
scheduler <<'E'
leads = [8, 4, 2, 1, 0.3]
for n, lead in enumerate(leads): start("moved-%s" % lead, 2 * n + 1)
time.sleep(3); reconcile(); due = time.time() + 10
for n, lead in enumerate(leads):
    time.sleep(due - lead - time.time()); id = "moved-%s" % lead; now = time.time()
    first = dict(jobs.pop(id), ended=now); jobs["first-" + id] = first; jobs[id] = dict(notice=dict(id=id, nodes=node(2 * n + 2)), started=now)
    ok("/v1/jobs/start", dict(jobs[id]["notice"], resize=True))
time.sleep(0.3)
E
backup
scheduler <<'E'
time.sleep(8)
for id in [id for id in jobs if id.startswith("moved")]: end(id)
time.sleep(1); reconcile(); time.sleep(6)
E
[ -n "${CONTROL:-}" ] || restore_all TERM
scheduler <<'E'
time.sleep(4); wrong = 0
for _ in range(2): reconcile(); time.sleep(7)
for id in [id for id in jobs if id.startswith("moved")]:
    owed, (paid, gap) = jobs[id]["ended"] - jobs["first-" + id]["started"], bill(id)
    print("%s owes %.1f s of a node, and pays %.1f, with a gap of %.1f" % (id, owed, paid, gap)); wrong += not owed - gap - 1.5 <= paid <= owed + 1.5
sys.exit(wrong > 0)
E
