#!/bin/bash
# 12,000 jobs run, four to a node. The scheduler's connector is down from 45 s before a month's end until 305 s after it. 40 s before midnight one job ends, and two start:
# one on an idle node, and one beside others. No other job ends. The connector comes back, lists the jobs, and dates them.
# Right (kubernetes.md: corrected "for up to an hour back, or ten minutes on a shared node"; bills.md: nothing is billed after a job's end, and a job that the roots learn of
# too late has a gap): each bill is right, or has a gap and `status` warns.
# Wrong: the month's end counts as 12,000 ended jobs, so the book forgets the old month after five minutes. The ended job pays until midnight, the new ones lose
# that time, and their neighbours pay for it. There is no gap and no warning. CONTROL=1 has 4,000 jobs.
# Takes 6 minutes.
# shellcheck source=/dev/null disable=SC2034,SC2154
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/manylib.sh"
export MIDNIGHT=$((EPOCHSECONDS + 60)) AHEAD HERE; AHEAD=$(($(date -u -d "$(date -u +%Y-%m-01) +1 month" +%s) - MIDNIGHT))
root() { local n=$1; shift; bg "root$n" python3 "$HERE/../lib/skew.py" "0,$AHEAD" "$WL" root --id "$n" --data "$D/data-$n" "$@"; }
count=$((CONTROL ? 1000 : 3000)); PER=1600 big $((count + 1)) --min 2.6kW; kill -USR1 "$PID_root1" "$PID_root2" "$PID_root3"; sleep 2
many "$count" <<'END'
sys.dont_write_bytecode = True; sys.path.insert(0, os.environ["HERE"]); import ledger
count, midnight, ahead = int(sys.argv[1]), knob("MIDNIGHT", 0), knob("AHEAD", 0)
def job(id, n): return dict(id=id, nodes=node(n), account="physics", shares=[dict(gpus=1)])
jobs = [job("j%d-%d" % (n, k), n) for n in range(1, count + 1) for k in range(4)]
began = time.time(); ok("/v1/jobs/reconcile", dict(jobs=jobs)); changed = midnight - 40
if time.time() > changed - 2: unfit("the month is nearly over")
time.sleep(midnight + 305 - time.time())
gone, new = jobs.pop(0), [job("alone", count + 1), job("beside", 2)]; jobs += new; ago = int(1000 * (time.time() - changed))
ok("/v1/jobs/reconcile", dict(jobs=jobs, ended=[dict(id=gone["id"], ago_ms=ago)], started=[dict(id=j["id"], ago_ms=ago) for j in new]))
dated = [dict(gone, started=iso(began + ahead), ended=iso(changed + ahead))] + [dict(j, started=iso(changed + ahead)) for j in new]
ok("/v1/jobs/dates", {"from": iso(changed + ahead - 2), "until": iso(time.time() + ahead - 1), "runs": dated}); time.sleep(3)
watched, stints = [j for j in jobs if j["nodes"] in (node(1), node(2), node(count + 1))], [ledger.Stint(gone["id"], gone["nodes"], 1, began, changed)]
for j in watched: ok("/v1/jobs/end", dict(id=j["id"])); stints.append(ledger.Stint(j["id"], j["nodes"], 1, changed if j in new else began, time.time()))
time.sleep(10); found = runs(nodes=",".join(node(n) for n in (1, 2, count + 1)), until=iso(time.time() + ahead + 9))
wrong = ledger.judge(stints, found, midnight, ahead, lambda job: 1500, shown=12)
print("warnings:", ok("/v1/status")["warnings"]); sys.exit(bool(wrong))
END
