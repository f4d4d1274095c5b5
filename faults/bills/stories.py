"""The scheduler of stories-through-a-restore.sh."""
import random
sys.dont_write_bytecode = True; sys.path.insert(0, os.environ["HERE"]); import ledger
N, T0, ahead, midnight, over, D = knob("COUNT", 0), knob("T0", 0), knob("AHEAD", 0), knob("MIDNIGHT", 0), knob("OVER", 90), os.environ["D"]
share, dates, every = knob("SHARE", 0), knob("DATES", 0), knob("EVERY", 10)
class Job:
    def __init__(j, id, n, r): j.id, j.n, j.gpus, j.runs, j.state, j.story, j.submitted, j.at = id, n, r.choice((1, 3)), [], "new", [], 0, 0
    def notice(j, n=None): return dict(id=j.id, nodes=",".join(map(node, n or j.runs[-1]["n"])), account="a", **(dict(shares=[dict(gpus=j.gpus)]) if share else {}))
    def parts(j, run):
        edges = [run["began"], *run["switches"], run["ended"] or time.time()]
        return list(zip(edges[::2], edges[1::2]))
jobs, agenda, behind = [], [], 0
told = knob("STORIES", "")  # in place of drawn ones: jobs on other nodes stand between semicolons, and neighbours between bars
for n, here in enumerate(told.split(";") if told else [], 1):
    for k, story in enumerate(here.split("|")):
        j = Job("j%d-%d" % (n, k), n, random.Random(0)); j.gpus = 1 + 2 * k; jobs.append(j)
        agenda += [(T0 + float(step.split("@")[1]), j.id, j, step.split("@")[0]) for step in story.split()]
for n in range(1, 0 if told else N + 1):
    for k in range(1 + share):
        r = random.Random("%d %d %d" % (knob("SEED", 1), n, k)); j = Job("j%d-%d" % (n, k), n, r); jobs.append(j)
        t = r.uniform(0, 8) if r.random() < 0.6 else r.uniform(0, over - 15)
        for what in ["start"] + r.choice(knob("KINDS", "end run suspend,resume suspend,resume,end suspend,end requeue,start requeue,start,end requeue,start,suspend,resume suspend,resume,requeue,start suspend,resume,suspend,resume").split()).split(","):
            if t < over - 4 and what != "run": agenda.append((T0 + t, j.id, j, what))
            t += knob("APART", 4) + r.uniform(0, 24)
agenda += [(T0 + t, "", None, "list") for t in range(2, over + 1, every)] + [(T0 + over + 1, j.id, j, "end") for j in jobs] + [(T0 + over + t, "", None, "list") for t in (4, 8, 12)]
wide = {id for _, id, _, what in agenda if what == "shrink"}
def send(path, body=None):
    if os.path.exists(D + "/mute"): return None
    for _ in range(3):
        status, answer = once(path, body and dict(body, request_id=uuid.uuid4().hex))
        if status == 200: return answer
        if status not in (0, 429, 503, 504): print(path, status, answer); return None
        chosen[0] = leader() or 1
def reconcile():
    before = send("/v1/jobs")
    if not before: return
    known, now = {j["id"]: seconds(j["started"]) - ahead for j in before["jobs"]}, time.time(); ago = lambda t: max(int(1000 * (now - t)), 1)
    l = dict(as_of=before["revision"], jobs=[], held=[], ended=[], started=[], ran=[], requeued=[])
    for j in sorted((j for j in jobs if j.runs), key=lambda j: j.runs[-1]["began"]):
        run, requeued = j.runs[-1], j.id in known and j.submitted > known[j.id]
        if j.state in ("running", "suspended"): l["jobs" if j.state == "running" else "held"].append(j.notice())
        if requeued or j.id in known and j.state == "pending": l["ended"].append(dict(id=j.id, ago_ms=ago(j.submitted)))
        elif j.state == "ended": l["ended"].append(dict(id=j.id, ago_ms=ago(j.parts(run)[-1][1])))
        if j.state != "pending" and run["switches"]: l["ran"].append(dict(id=j.id, ms=int(1000 * sum(b - a for a, b in j.parts(run))), age_ms=ago(run["began"]), switched_ago_ms=ago(run["switches"][-1])))
        elif j.state == "running" and (j.id not in known or requeued): l["started"].append(dict(id=j.id, ago_ms=ago(run.get("first", run["began"]))))
    del l["requeued"]
    if not send("/v1/jobs/reconcile", l): return
    print("list at %.1f" % (now - T0), end="; ")
    date()
def date():
    if not dates or not (mark := send("/v1/accounting")): return
    now = time.time(); whole = (lambda t: min(int(t) + 0.5, now)) if knob("ROUND", 0) else (lambda t: t)
    since, dated, at = float(mark["bookmark"] or T0 - 1), [], lambda t: iso(t + ahead)
    for j in jobs:
        for run in j.runs:
            if run["ended"] and run["ended"] < since: continue
            edges = run["switches"] + [run["ended"] or now]
            pauses = [{"from": at(max(whole(a), since)), "until": at(b if b == now else whole(b))} for a, b in zip(edges[::2], edges[1::2]) if whole(b) > since]
            dated.append(dict(j.notice(run["n"]), started=at(whole(run["began"])), suspended=pauses, **(dict(ended=at(whole(run["ended"]))) if run["ended"] else {})))
    send("/v1/jobs/dates", {"from": at(since), "until": at(now), "runs": dated, "bookmark": str(now)})
for t, _, j, what in sorted(agenda, key=lambda e: e[:2]):
    while True:
        if os.path.exists(D + "/mute"): behind = knob("PROMPT", 0.0)
        elif behind: time.sleep(behind); behind = 0; date() if knob("DATES_FIRST", 0) else reconcile()
        if (now := time.time()) >= t: break
        time.sleep(min(t - now, 0.05))
    if what == "list": reconcile(); continue
    if what == "end" and j.state not in ("running", "suspended"): continue
    j.story.append("%s@%.1f" % (what, now - T0))
    if what == "start":
        j.runs.append(dict(n=[j.n, j.n + N] if j.id in wide and not j.runs else [j.n + N * (len(j.runs) % 2)], began=now, switches=[], ended=0)); j.state = "running"; sent = send("/v1/jobs/start", j.notice())
    elif what == "shrink":
        j.runs[-1]["ended"], sent = now, True; j.runs.append(dict(n=[j.n], began=now, switches=[], ended=0, first=j.runs[-1]["began"]))
    elif what in ("end", "requeue"):
        j.runs[-1]["ended"], j.state = now, "ended" if what == "end" else "pending"; j.submitted = now if what == "requeue" else j.submitted; sent = send("/v1/jobs/end", dict(id=j.id))
    else: j.runs[-1]["switches"].append(now); j.state, sent = "suspended" if what == "suspend" else "running", True
    if not sent: j.story[-1] += "(lost)"
time.sleep(6); found = runs(since="2000-01-01T00:00:00Z", until="2100-01-01T00:00:00Z"); print()
watts = lambda name: 2500 if int(name[1:]) <= N else 1200
stints = [ledger.Stint(j.id, node(n), j.gpus, a, b) for j in jobs for run in j.runs for n in run["n"] for a, b in j.parts(run)]
wrong = ledger.judge(stints, found, midnight, ahead, ledger.within_seconds(stints, midnight, knob("ERROR", 0.75), watts), watts, shown=0)
want = ledger.owed(stints, midnight, watts)
def show(j, why):
    own = sorted((r for r in found if r["id"] == j.id), key=lambda r: r["started"])
    print(why, j.id, "x%d" % j.gpus, *j.story, "| owes %.0f+%.0f pays %.0f" % (want.get((j.id, 0), 0), want.get((j.id, 1), 0), sum(r["energy_j"] or 0 for r in own)), *("| beside x%d %s" % (o.gpus, " ".join(o.story)) for o in jobs if o.n == j.n and o is not j))
    for r in own: print("     %s %.1f..%s %s J, measured %.1f, gap %.1f" % (r.get("members"), seconds(r["started"]) - ahead - T0, r.get("ended") and round(seconds(r["ended"]) - ahead - T0, 1), r["energy_j"], r["measured_s"], r["gap_s"]))
by = {j.id: j for j in jobs}
for id in dict.fromkeys(id for id, _ in wrong):
    for j in jobs:
        if j.n == by[id].n: show(j, "WRONG" if j.id == id else "BESIDE")
gaps = collections.Counter()
for r in found: gaps[r["id"]] += r["gap_s"]
for id, gap in gaps.most_common(len(jobs) if told else 4): show(by[id], "GAP")
for j in jobs:
    own = sorted((seconds(r["started"]), seconds(r["ended"])) for r in found if r["id"] == j.id and r.get("ended") and r["energy_j"])
    if any(b[0] < a[1] - 0.1 for a, b in zip(own, own[1:])): show(j, "OVERLAP"); wrong.append(j.id)
usage = ok("/v1/usage?since=2027-01-01&until=2027-12-01") if knob("USAGE", 0) else None
print("warnings:", ok("/v1/status")["warnings"], usage, sum(r["energy_j"] or 0 for r in found)); sys.exit(bool(wrong))
