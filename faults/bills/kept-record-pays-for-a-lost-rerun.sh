#!/bin/bash
# After a backup, a job with 1 GPU runs on n00001 for 20 s. Another, with 7, has run elsewhere before, and runs again beside it, but both notices of that rerun are lost.
# The roots are restored, and keep jobs.db. The scheduler then lists, and dates all three runs, twice.
# Right (bills.md: dates "correct the bill, also in a record that a jobs.db has kept", and "no energy is counted twice"): the small job pays an eighth of the shared time, or has a gap.
# Wrong: its kept record stands, with the whole node and no gap, and the rerun pays seven eighths of the same energy.
# CONTROL=1 gives the first run another id.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/manylib.sh"
big 8; wl floor set "$NODES" 2.6kW >/dev/null || unfit "no floors"; sleep 3; wl backup "$D/b" >/dev/null || unfit "no backup"
many <<'E'
def job(id, n, gpus): return dict(id=id, nodes=node(n), shares=[dict(gpus=gpus)], started=iso(time.time()))
def start(j): ok("/v1/jobs/start", {k: j[k] for k in ("id", "nodes", "shares")}); return j
def end(j): j["ended"] = iso(time.time()); ok("/v1/jobs/end", dict(id=j["id"]))
first = start(job("another" if control else "large", 2, 7)); time.sleep(5); end(first); time.sleep(1)
small = start(job("small", 1, 1)); time.sleep(3)
again = job("large", 1, 7); time.sleep(14); again["ended"] = iso(time.time())
time.sleep(3); end(small); time.sleep(5)
json.dump([first, again, small], open(os.environ["D"] + "/truth", "w"))
E
restore_keeping_records; all_answer; sleep 4
many <<'E'
truth = json.load(open(os.environ["D"] + "/truth"))
for _ in range(2):
    ok("/v1/jobs/reconcile", dict(jobs=[]))
    ok("/v1/jobs/dates", {"from": iso(seconds(truth[0]["started"]) - 1), "until": iso(time.time()), "runs": truth}); time.sleep(8)
for r in runs(): print({k: r.get(k) for k in ("id", "members", "energy_j", "measured_s", "gap_s", "shared_s")})
small, = (r for r in runs() if r["id"] == "small")
owed = 2500 * (6 + 14 / 8)
print("the small job owes %.0f J" % owed)
sys.exit(abs((small["energy_j"] or 0) - owed) > 2500 * (1 + small["gap_s"]))
E
