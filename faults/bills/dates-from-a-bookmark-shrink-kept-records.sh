#!/bin/bash
# Jobs run for 40 s before a backup, and end 8 s after it, with every notice on time. Their records are right. The roots are restored, each with its jobs.db.
# The scheduler dates the jobs from its bookmark on, as the connectors do, and each end is up to 0.4 s off, as Slurm's whole seconds are.
# Right (bills.md): each job keeps its energy, to within 2 s of a node. Wrong: it loses much more to a gap, though no agent has forgotten anything.
# CONTROL=1 sends no dates after the restore. AGENTS=killed also kills the agents.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/restorelib.sh"; . "$(dirname "$0")/manylib.sh"; . "$(dirname "$0")/truthlib.sh"
CAP=200kW; steady 48
play() { scheduler <<E
cases = [(kind, off) for kind in ("plain", "shrunk", "followed", "sharer") for off in (-0.4, -0.02, 0.4)]
def begin(id, first, last, gpus=0):
    now, old = time.time(), jobs.pop(id, None)
    if old: jobs["first-" + id] = dict(old, ended=now)
    jobs[id] = dict(notice=dict(id=id, nodes=span(first, last), **(dict(shares=[dict(gpus=gpus)]) if gpus else {})), started=now)
    ok("/v1/jobs/start", dict(jobs[id]["notice"], resize=bool(old)))
def reconcile(dates=True):
    ok("/v1/jobs/reconcile", dict(jobs=[j["notice"] for j in jobs.values() if "ended" not in j]))
    since, now = float(ok("/v1/accounting").get("bookmark") or time.time() - 20) - 3, time.time()
    rows = sorted((j for j in jobs.values() if j.get("ended", now) > since), key=lambda j: (j["notice"]["id"], j["started"]))
    dated = [dict(j["notice"], **{edge: iso(j[edge]) for edge in ("started", "ended") if edge in j}) for j in rows]
    if dates: ok("/v1/jobs/dates", {"from": iso(since), "until": iso(now), "runs": dated, "bookmark": str(now)})
$(cat)
E
}
play <<'E'
for n, (kind, off) in enumerate(cases):
    begin("%s%+g" % (kind, off), 3 * n + 1, 3 * n + (3 if kind == "shrunk" else 1), kind in ("followed", "sharer") and 2)
    if kind == "sharer": begin("beside%+g" % off, 3 * n + 1, 3 * n + 1, 1)
for _ in range(4): time.sleep(9); reconcile()
time.sleep(2)
for n, (kind, off) in enumerate(cases):
    if kind == "shrunk": begin("%s%+g" % (kind, off), 3 * n + 1, 3 * n + 1)
time.sleep(2)
E
backup
play <<'E'
time.sleep(8)
for n, (kind, off) in enumerate(cases):
    id = "%s%+g" % (kind, off); end(id); jobs[id]["ended"] += off
    if kind == "followed": begin("next%+g" % off, 3 * n + 1, 3 * n + 1, 1)
time.sleep(4)
for id in [id for id in jobs if "ended" not in jobs[id]]: end(id)
time.sleep(1); reconcile(); time.sleep(6)
for id, j in jobs.items(): j["before"] = bill(id)
E
[ "${AGENTS:-}" != killed ] || { crash agent1; agent "$NODES"; }
restore_all TERM
play <<'E'
time.sleep(4); wrong = 0
for _ in range(2): reconcile(dates=not control); time.sleep(7)
for id in sorted(id for id in jobs if not id.startswith("first-")):
    before, after = jobs[id]["before"], bill(id); bad = abs(before[0] - after[0]) > 2; wrong += bad
    print("%s%s paid %.1f s of a node with a gap of %.1f, and now %.1f with %.1f" % ("WRONG: " * bad, id, *before, *after))
sys.exit(wrong > 0)
E
