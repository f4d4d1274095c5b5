#!/bin/bash
# Jobs start after a backup and end, with every notice on time, and their records are right. A power cut kills the agents, and the roots are restored, each with its jobs.db.
# The scheduler then dates the jobs as they ran, each date 50 ms before its notice.
# Right (bills.md: "The rest keeps what was measured, less the most that the changed part can have drawn"): each job keeps its energy, to within 1.5 s of a node.
# Wrong: a sharer that changed its share, and its neighbour, lose most of it to a gap. CONTROL=1 sends no dates. AGENTS=stay leaves the agents alone.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/restorelib.sh"; . "$(dirname "$0")/manylib.sh"; . "$(dirname "$0")/truthlib.sh"
CAP=200kW; steady 16
scheduler <<<'ok("/v1/jobs/reconcile", dict(jobs=[]))'; backup
scheduler <<'E'
def begin(id, first, last, gpus=0):
    now, old = time.time(), jobs.pop(id, None)
    if old: jobs["first-" + id] = dict(old, ended=now - 0.05)
    jobs[id] = dict(notice=dict(id=id, nodes=span(first, last), **(dict(shares=[dict(gpus=gpus)]) if gpus else {})), started=now - 0.05)
    ok("/v1/jobs/start", dict(jobs[id]["notice"], resize=bool(old)))
def finish(*ids):
    for id in ids: end(id); jobs[id]["ended"] -= 0.05
time.sleep(1)
begin("plain", 1, 1); begin("grown", 2, 2); begin("shrunk", 4, 5); begin("reshared", 6, 6, 1); begin("reshareds-neighbour", 6, 6, 2)
begin("host", 7, 8, 1); begin("even", 9, 9, 1); begin("evens-neighbour", 9, 9, 1); begin("lone-reshared", 10, 10, 1)
time.sleep(8)
begin("grown", 2, 3); begin("shrunk", 4, 4); begin("reshared", 6, 6, 2); begin("guest", 7, 7, 2); begin("lone-reshared", 10, 10, 2)
time.sleep(8); finish("guest", "reshared", "even"); time.sleep(3)
finish(*[id for id, j in jobs.items() if "ended" not in j]); time.sleep(1); ok("/v1/jobs/reconcile", dict(jobs=[])); time.sleep(5)
for id, j in jobs.items(): j["before"] = bill(id)
E
[ "${AGENTS:-}" = stay ] || { crash agent1; agent "$NODES"; }
restore_all TERM
scheduler <<'E'
jobs = dict(sorted(jobs.items(), key=lambda j: (j[1]["notice"]["id"], j[1]["started"]))); time.sleep(4); wrong = 0
for _ in range(2): ok("/v1/jobs/reconcile", dict(jobs=[])) if control else reconcile(); time.sleep(7)
for id in [id for id in jobs if not id.startswith("first-")]:
    before, after = jobs[id]["before"], bill(id); bad = abs(before[0] - after[0]) > 1.5; wrong += bad
    print("%s%s paid %.1f s of a node with a gap of %.1f, and now %.1f with %.1f" % ("WRONG: " * bad, id, *before, *after))
sys.exit(wrong > 0)
E
