#!/bin/bash
# After a backup, 60 jobs start by notices, each alone on a node. The roots are killed, the jobs end, and the roots are restored, with their jobs.db.
# Once they answer, the scheduler sends an empty list, and dates one job every 0.1 s, with starts in whole seconds. Later it repeats all dates, twice.
# Right (bills.md): "no energy is counted twice", and no job has the same time in two runs.
# Wrong: early dates add a run of their own, and the file's copy then adds another for the same time. Later dates keep both, so the job pays twice.
# CONTROL=1 waits 10 s before the first dates.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/manylib.sh"; . "$(dirname "$0")/truthlib.sh"
CAP=200kW; steady 60; backup
scheduler <<<'time.sleep(3); [start("j%d" % n, n, gpus=n % 2) for n in range(1, 61)]; time.sleep(15)'
for n in 1 2 3; do crash root$n; done; ended=$EPOCHREALTIME restoring=()
for n in 1 2 3; do find "$D/data-$n" -mindepth 1 ! -name jobs.db -delete; wl restore --live "$D/b" --id $n --data "$D/data-$n" --cap $CAP --exit &>/dev/null & restoring+=($!); done
wait "${restoring[@]}"; for n in 1 2 3; do root $n; done; wl confirm --yes --timeout 60s >/dev/null || unfit "not confirmed"
ENDED=$ended scheduler <<'E'
for j in jobs.values(): j["ended"], j["started"] = knob("ENDED", 0.0), int(j["started"])
ok("/v1/jobs/reconcile", dict(jobs=[])); time.sleep(10 * control)
for j in jobs.values():
    ok("/v1/jobs/dates", {"from": iso(j["started"] - 1), "until": iso(time.time()), "runs": [dict(j["notice"], started=iso(j["started"]), ended=iso(j["ended"]))]}); time.sleep(0.1)
for _ in range(2): time.sleep(5); reconcile()
time.sleep(6); found, wrong = runs(), 0
for id, j in jobs.items():
    own, ran = [r for r in found if r["id"] == id], j["ended"] - j["started"]
    paid, had = sum(r["energy_j"] or 0 for r in own) / 2500, sum(seconds(r["ended"]) - seconds(r["started"]) for r in own)
    if max(paid, had) > ran + 2:
        wrong += 1; print("%s ran for %.1f s, has %.1f s, and pays for %.1f:" % (id, ran, had, paid), [(r["started"][14:], r["ended"][14:], r["energy_j"], r["gap_s"]) for r in own])
sys.exit(wrong > 0)
E
