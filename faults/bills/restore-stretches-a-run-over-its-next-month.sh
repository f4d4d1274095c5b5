#!/bin/bash
# Two jobs run during a backup. One shares its node. The other is alone, and is then requeued and runs again on the same node. Both end 6 s after a month's end, and all is announced.
# Their records are right. The roots are then restored, each with its jobs.db, and the scheduler lists and dates all jobs, twice.
# Right (bills.md, past.md): no energy is counted twice, and every run ends with the month.
# Wrong: the first month's record is stretched to the job's end, and the next month's stays too. The rerun pays twice for those 6 s, with no gap, and the sharer gets a gap for them.
# Both first pieces leave the first month's usage. CONTROL=1 has the month end later.
# shellcheck source=/dev/null
NODES='n[00001-00016]'; . "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/manylib.sh"; . "$(dirname "$0")/truthlib.sh"; . "$(dirname "$0")/monthlib.sh"
month_ends_in $((CONTROL ? 940 : 40)); export CUT=$((MIDNIGHT - (CONTROL ? 900 : 0))); wl floor set "$NODES" 2.6kW >/dev/null || unfit "no floors"
root() { bg "root$1" python3 "$SKEW" "$AHEAD" "$WL" root --id "$1" --data "$D/data-$1"; }
play() { scheduler <<E
true_iso, jobs = iso, dict(sorted(jobs.items(), key=lambda j: (j[1]["notice"]["id"], j[1]["started"])))
def iso(t): return true_iso(t + knob("AHEAD", 0))
$(cat)
E
}
play <<<'start("sharer", 1, 1); start("neighbour", 1, 1); start("rerun", 2); time.sleep(3); reconcile()'; backup
play <<'E'
time.sleep(2); end("rerun"); jobs["first"] = jobs.pop("rerun"); time.sleep(3); start("rerun", 2)
if time.time() > knob("CUT", 0) - 3: unfit("the month is over")
time.sleep(knob("CUT", 0) + 6 - time.time()); end("rerun"); end("sharer"); time.sleep(3); reconcile(); time.sleep(4)
E
wl usage --since "$THIS-01" --until "$(date -u -d "$NEXT-01 -1 day" +%F)" | head -2
for n in 1 2 3; do stop root$n; done; restoring=()
for n in 1 2 3; do
	find "$D/data-$n" -mindepth 1 ! -name jobs.db -delete
	python3 "$SKEW" "$AHEAD" "$WL" restore --live "$D/b" --id $n --data "$D/data-$n" --cap 200kW --exit &>/dev/null & restoring+=($!)
done
wait "${restoring[@]}"; for n in 1 2 3; do root $n; done; confirm
play <<<'time.sleep(5); reconcile(); time.sleep(5); end("neighbour"); reconcile(); time.sleep(8)'
wl usage --since "$THIS-01" --until "$(date -u -d "$NEXT-01 -1 day" +%F)" | head -2
play <<'E'
found, wrong = runs(until=iso(time.time() + 60)), 0
for id, part in ("sharer", 0.5), ("rerun", 1):
    own = sorted((r for r in found if r["id"] == id), key=lambda r: r["started"]) or unfit("no record of " + id)
    owed, paid = part * sum(j["ended"] - j["started"] for j in jobs.values() if j["notice"]["id"] == id), sum(r["energy_j"] or 0 for r in own) / 2500
    twice = sum(max(seconds(a["ended"]) - seconds(b["started"]), 0) for a, b in zip(own, own[1:]))
    print("%s owes %.1f s of a node, and pays %.1f; its records overlap for %.1f s" % (id, owed, paid, twice)); wrong += twice > 0.1 or paid > owed + 1.5
    for r in own: print("   ", *(r.get(k) for k in ("started", "ended", "energy_j", "gap_s")))
sys.exit(wrong > 0)
E
