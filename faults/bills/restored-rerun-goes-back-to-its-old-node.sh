#!/bin/bash
# A job runs on one node during a backup, and is requeued. It runs again on a second node, while another job has the first. All is announced.
# A month ends, and 4 s later the roots are restored, each with its jobs.db. The rerun ends in the outage, just after it, or after the first list. The scheduler lists and dates all jobs, twice.
# Right (bills.md): each bill is within 1% or has a gap for the difference, and each run names the node that it had.
# Wrong: from the month's end on, the rerun is billed on the first run's node, where it takes the other job's energy.
# CONTROL=1 has the month end later.
# shellcheck source=/dev/null
NODES='n[00001-00016]'; . "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/manylib.sh"; . "$(dirname "$0")/truthlib.sh"; . "$(dirname "$0")/monthlib.sh"
month_ends_in $((CONTROL ? 940 : 40)); export CUT=$((MIDNIGHT - (CONTROL ? 900 : 0))); wl floor set "$NODES" 2.6kW >/dev/null || unfit "no floors"
root() { bg "root$1" python3 "$SKEW" "$AHEAD" "$WL" root --id "$1" --data "$D/data-$1"; }
play() { scheduler <<E
true_iso, cases = iso, [(when, gpus) for when in ("outage", "soon", "late") for gpus in (0, 1)]
def iso(t): return true_iso(t + knob("AHEAD", 0))
jobs = dict(sorted(jobs.items(), key=lambda j: (j[1]["notice"]["id"], j[1]["started"])))
def end_reruns(now):
    for when, gpus in cases:
        if when == now: end("%s%d" % (when, gpus), notice=now != "outage")
$(cat)
E
}
play <<<'[start("%s%d" % case, 2 * n + 1, case[1]) for n, case in enumerate(cases)]; time.sleep(3); reconcile()'; backup
play <<'E'
time.sleep(2)
for case in cases: end("%s%d" % case); jobs["first-%s%d" % case] = jobs.pop("%s%d" % case)
time.sleep(3)
for n, case in enumerate(cases): start("other-%s%d" % case, 2 * n + 1, case[1]); start("%s%d" % case, 2 * n + 2, case[1])
if time.time() > knob("CUT", 0) - 3: unfit("the month is over")
time.sleep(knob("CUT", 0) + 4 - time.time()); end_reruns("outage")
for when, gpus in cases[:2]: jobs["%s%d" % (when, gpus)]["ended"] += 1.5
E
for n in 1 2 3; do stop root$n; done; restoring=()
for n in 1 2 3; do
	find "$D/data-$n" -mindepth 1 ! -name jobs.db -delete
	python3 "$SKEW" "$AHEAD" "$WL" restore --live "$D/b" --id $n --data "$D/data-$n" --cap 200kW --exit &>/dev/null & restoring+=($!)
done
wait "${restoring[@]}"; for n in 1 2 3; do root $n; done; confirm
play <<'E'
time.sleep(8); end_reruns("soon"); time.sleep(2); reconcile(); time.sleep(5); end_reruns("late"); time.sleep(2)
for case in cases: end("other-%s%d" % case)
for _ in range(2): reconcile(); time.sleep(6)
found, wrong = runs(until=iso(time.time() + 60)), 0
for id in sorted({j["notice"]["id"] for j in jobs.values()}):
    true, own = [j for j in jobs.values() if j["notice"]["id"] == id], [r for r in found if r["id"] == id][::-1]
    owed, paid, gap = sum(j["ended"] - j["started"] for j in true), sum(r["energy_j"] or 0 for r in own) / 2500, sum(r["gap_s"] for r in own)
    if not own: unfit("no record of " + id)
    bad = not owed - gap - 1.5 <= paid <= owed + 1.5 or own[-1]["members"] != max(true, key=lambda j: j["started"])["notice"]["nodes"]
    print("%s%s owes %.1f s of a node, and pays %.1f, with a gap of %.1f; it had %s" % ("WRONG: " * bad, id, owed, paid, gap, [j["notice"]["nodes"] for j in true])); wrong += bad
    for r in own * bad: print("   ", *(r.get(k) for k in ("members", "started", "ended", "energy_j", "gap_s", "shared_s")))
sys.exit(wrong > 0)
E
