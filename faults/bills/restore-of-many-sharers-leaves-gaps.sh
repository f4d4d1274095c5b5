#!/bin/bash
# 19,600 jobs share 9,600 nodes with a steady draw, as api.md allows. 40 s after a backup the roots are stopped cleanly and restored, each with its jobs.db. No job ends.
# The scheduler lists and dates all jobs every 10 s, until the roots take its bookmark, and once more.
# Right (bills.md, "After a restore"): "A job that ran during the backup is billed in full if a reconciliation ... says that it ran on", and the leader reads the files in "about a second".
# Wrong: nearly every job keeps a gap of up to 35 s, from its last count until the restore, though its agents ran throughout. The bookmark is taken only after 15 to 80 s.
# CONTROL=1 has 4,000 jobs on 2,000 nodes. It needs about 3 cores.
# shellcheck source=/dev/null disable=SC2034
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/manylib.sh"
export COUNT=${COUNT:-$((CONTROL ? 2000 : 9600))} RUNNING=${RUNNING:-$((CONTROL ? 4000 : 19600))} BEGAN
PER=2400 MANAGERS=2 big "$COUNT" --min 2.6kW; sleep 3; BEGAN=$EPOCHREALTIME
scheduler() { { echo 'jobs = [dict(id="j%d" % k, nodes=node(1 + k % knob("COUNT", 0)), shares=[dict(gpus=1)]) for k in range(knob("RUNNING", 0))]'; cat; } | many; }
scheduler <<<'ok("/v1/jobs/reconcile", dict(jobs=jobs)); time.sleep(5)' || exit 2
wl backup "$D/b" >/dev/null || unfit "no backup"
sleep 40; while (((EPOCHSECONDS + 32 - 24) % 32 > 3)); do sleep 0.2; done # well after a count
restore_keeping_records; sleep "${WAIT:-0}"
scheduler <<'END'
starts, restored, taken = {r["id"]: r["started"] for r in runs()}, time.time(), []
while len(taken) < 2 and time.time() < restored + knob("LONGEST", 100):
    ok("/v1/jobs/reconcile", dict(jobs=jobs)); now = iso(time.time())
    for k in range(0, len(jobs), 1000):
        ok("/v1/jobs/dates", {"from": iso(knob("BEGAN", 0.0)), "until": now, "runs": [dict(j, started=starts[j["id"]]) for j in jobs[k:k + 1000]], **({} if k else dict(bookmark=now))})
    if ok("/v1/accounting").get("bookmark") == now: taken.append(time.time() - restored)
    time.sleep(10)
time.sleep(10); found = runs(); gaps = sorted(r["gap_s"] for r in found if r["gap_s"] > 2)
print("the bookmark was taken after", taken[:1], "s; %d of %d runs have a gap of over 2 s, the middle one of %s s" % (len(gaps), len(found), gaps[len(gaps) // 2:][:1]))
sys.exit(len(gaps) > len(found) / 100)
END
