# Sourced after manylib.sh. `scheduler <<'END'` is `many`, for a scheduler that remembers its jobs between calls, each on one node that draws 2.5kW.
# shellcheck shell=bash
steady() { big "$1"; wl floor set "$NODES" 2.6kW >/dev/null || unfit "no floors"; sleep 3; }
backup() { wl backup "$D/b" >/dev/null || unfit "no backup"; }
scheduler() { { cat <<'E'
import atexit
path = os.environ["D"] + "/truth"; jobs = json.load(open(path)) if os.path.exists(path) else {}
def save():
    with open(path, "w") as file: json.dump(jobs, file)
atexit.register(save)
def start(id, n, gpus=0):
    jobs[id] = dict(notice=dict(id=id, nodes=node(n), **(dict(shares=[dict(gpus=gpus)]) if gpus else {})), started=time.time()); ok("/v1/jobs/start", jobs[id]["notice"])
def end(id, notice=True):
    jobs[id]["ended"] = time.time()
    if notice: ok("/v1/jobs/end", dict(id=id))
def reconcile():
    ok("/v1/jobs/reconcile", dict(jobs=[j["notice"] for j in jobs.values() if "ended" not in j]))
    dated = [dict(j["notice"], **{edge: iso(j[edge]) for edge in ("started", "ended") if edge in j}) for j in jobs.values()]
    ok("/v1/jobs/dates", {"from": iso(min(j["started"] for j in jobs.values()) - 1), "until": iso(time.time()), "runs": dated})
def bill(id):
    """Prints a job's runs, and returns its energy in seconds of a whole node, and its gap."""
    own = [r for r in runs() if r["id"] == id]
    for r in own: print({k: r.get(k) for k in ("id", "started", "ended", "energy_j", "measured_s", "gap_s", "shared_s")})
    return sum(r["energy_j"] or 0 for r in own) / 2500, sum(r["gap_s"] for r in own)
def judge_small():
    """For a job with 1 GPU whose neighbour, with 7, began with it and ended first."""
    small, large = jobs["small"], jobs["large"]
    owed, (paid, gap) = small["ended"] - small["started"] - (large["ended"] - large["started"]) * 7 / 8, bill("small")
    print("it owes %.1f s of the node, and pays %.1f, with a gap of %.1f" % (owed, paid, gap))
    sys.exit(not owed - gap - 2 <= paid <= owed + 2)
E
cat; } | many; }
