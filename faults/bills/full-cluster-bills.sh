#!/bin/bash
# 9,600 nodes run the 19,600 jobs that api.md allows, two or three to a node, with uneven shares and draws. A scheduler lists them every 30 s, and replaces RATE jobs a second.
# HOW has any of these words: month (a month ends), leader (the leader is killed just then), manager (so is a manager), restore (all roots are killed and restored), bare (with no jobs.db), dates.
# Right (bills.md, past.md): each job's bill in each month is within 1%, or short by at most its gap, and `usage` agrees with the records.
# Takes 3 minutes.
# shellcheck source=/dev/null disable=SC2009,SC2034,SC2154,SC2016,SC2317,SC2015,SC2164
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/manylib.sh"
export HOW=${HOW:-month} COUNT=${COUNT:-9600} MIDNIGHT=$((EPOCHSECONDS + ${LEAD:-75})) AHEAD THIS NEXT HERE SKEW=$HERE/../lib/skew.py
THIS=$(date -u +%Y-%m); NEXT=$(date -u -d "$THIS-01 +1 month" +%Y-%m); [[ $HOW = *month* ]] && later=0 || later=3000
AHEAD=$(($(date -u -d "$NEXT-01" +%s) - MIDNIGHT - later))
printf '#!/bin/sh\nexec python3 %s %s %s "$@"\n' "$SKEW" "$AHEAD" "$WL" >"$D/wl"; chmod +x "$D/wl"; PLAIN=$WL
root() { local n=$1; shift; bg "root$n" "$D/wl" root --id "$n" --data "$D/data-$n" "$@"; }
wl() { "$D/wl" "$@"; }
kill_root() { local v=PID_root$1; kill -KILL "$(pgrep -P "${!v}")"; wait "${!v}"; }
NODES=$(printf 'n[00001-%05d]' "$COUNT") CAP=$((COUNT * 3100))W; roots --min 2.6kW
for m in 1 2; do bg "manager$m" "$PLAIN" manager --id $m --listen "$NET.10:0"; done
for k in 0 1 2 3; do bg "agent$k" "$PLAIN" node --name "$(printf 'n[%05d-%05d]' $((k * COUNT / 4 + 1)) $(((k + 1) * COUNT / 4)))" --listen "$NET.20:0" --demand $((2500 - 300 * k))W; done
all_answer; sleep 3
many <<'END' &
import random
sys.dont_write_bytecode = True; sys.path.insert(0, os.environ["HERE"]); import ledger
how, count, midnight, ahead, D = os.environ["HOW"], knob("COUNT", 0), knob("MIDNIGHT", 0), knob("AHEAD", 0), os.environ["D"]
random.seed(1); total, rate, slurm = knob("RUNNING", count + 10000), knob("RATE", 10), token("slurm", "scheduler")
def job(id, n): return dict(id=id, nodes=node(n), account="a%d" % random.randrange(50), shares=[dict(gpus=random.choice((1, 1, 2, 4)))])
running, times = [job("j%d" % k, 1 + k % count) for k in range(total)], {}
wide = knob("WIDE", 0) # so many of the jobs have every node
for j in running[:wide]: j["nodes"] = span(1, count)
def say(text): print("%+.1f %s" % (time.time() - midnight, text))
def send(path, body):
    for _ in range(100):
        status, answer = call(path, body, slurm if not os.path.exists(D + "/restored") else admin)
        if status != 401: break
        time.sleep(1)
    if status != 200: say("%s: %d %s" % (path, status, str(answer)[:300]))
    return answer
ago = lambda t: int((time.time() - t) * 1000)
began = time.time(); send("/v1/jobs/reconcile", dict(jobs=running)); say("listed in %.1f s" % (time.time() - began))
first = runs(until=iso(time.time() + ahead + 9)); starts = {r["id"]: seconds(r["started"]) - ahead for r in first}
if len(starts) != total: unfit("%d jobs run" % len(starts))
for j in running: times[j["id"]] = [j, starts[j["id"]], None]
if total == count + 10000: say("one more: %s" % (call("/v1/jobs/start", job("extra", 1)),))
open(D + "/listed", "w").close()
def reconcile():
    t = time.time()
    send("/v1/jobs/reconcile", dict(jobs=running, elsewhere=True, started=[dict(id=i, ago_ms=ago(b)) for i, (j, b, e) in times.items() if not e and i[0] == "k"], ended=[dict(id=i, ago_ms=ago(e)) for i, (j, b, e) in times.items() if e]))
    say("listed in %.1f s" % (time.time() - t))
def dates():
    t = time.time(); dated = [dict(j, started=iso(b + ahead), **(dict(ended=iso(e + ahead)) if e else {})) for j, b, e in times.values()]
    for k in range(0, len(dated), 1000): send("/v1/jobs/dates", {"from": iso(began + ahead - 1), "until": iso(t + ahead), "runs": dated[k:k + 1000], **(dict(bookmark=str(t)) if k == 0 else {})})
    taken = ok("/v1/accounting").get("bookmark") == str(t); say("dated in %.1f s; the bookmark was taken: %s" % (time.time() - t, taken)); return taken
listed, serial, to_date = time.time(), 0, 2
while time.time() < midnight + knob("AFTER", 45) or "restore" in how and to_date:
    if os.path.exists(D + "/fault"): time.sleep(0.1); listed = 0; continue
    if time.time() > listed + knob("EVERY", 30):
        listed = time.time(); reconcile()
        if os.path.exists(D + "/restored") and to_date:
            to_date -= "dates" not in how or dates()
    time.sleep(1 / rate if rate else 1)
    if not rate: continue
    old = running.pop(random.randrange(wide, total)); serial += 1; new = job("k%d" % serial, int(old["nodes"][1:])); running.append(new)
    times[old["id"]][2] = time.time(); send("/v1/jobs/end", dict(id=old["id"]))
    times[new["id"]] = [new, time.time(), None]; send("/v1/jobs/start", new)
over = time.time(); send("/v1/jobs/reconcile", dict(jobs=[], elsewhere=True, ended=[dict(id=j["id"], ago_ms=0) for j in running])); say("all ended in %.1f s" % (time.time() - over))
ends = {r["id"]: seconds(r["ended"]) - ahead for r in runs(since=iso(over + ahead - 1), until=iso(over + ahead + 99)) if r.get("ended")}
for j in running: times[j["id"]][2] = ends[j["id"]] if abs(ends.get(j["id"], 0) - over) < 1 else over
stints = [ledger.Stint(i, n, j["shares"][0]["gpus"], b, e) for i, (j, b, e) in times.items() for n in (map(node, range(1, count + 1)) if "[" in j["nodes"] else [j["nodes"]])]
while True:
    time.sleep(12); found = runs(until=iso(time.time() + ahead + 99)); say("looked"); last = time.time() > over + knob("PATIENCE", 50)
    wrong = ledger.judge(stints, found, midnight if "month" in how else midnight + 3000, ahead, lambda job: 400, lambda n: 2500 - 300 * ((int(n[1:]) - 1) * 4 // count), shown=6 if last else 1)
    rows = ok("/v1/usage?since=%s-01&until=%s-02" % (os.environ["THIS"], os.environ["NEXT"]))["rows"]
    used, recorded = sum(r["energy_j"] or 0 for r in rows), sum(r["energy_j"] or 0 for r in found)
    print("usage has %.0f J of %d jobs, and the records %.0f J of %d" % (used, sum(r["jobs"] for r in rows), recorded, len({r["id"] for r in found})))
    if last or not wrong and abs(used / recorded - 1) < 1e-4 and not any(r["gap_s"] > 1 for r in found): break
print(ok("/v1/status")["warnings"]); print(*ok("/v1/history?who=the+cluster&limit=8"), sep="\n")
if os.environ.get("DUMP"): json.dump(dict(runs=found, stints=stints, midnight=midnight, ahead=ahead), open(os.environ["DUMP"], "w"))
sys.exit(bool(wrong) or abs(used / recorded - 1) > 1e-3)
END
scheduler=$!
watch() { while sleep 4; do "$PLAIN" job show "$WATCH" --json --timeout 2s 2>/dev/null | jq -c "{at: $((EPOCHSECONDS - MIDNIGHT)), energy_j, measured_s, gap_s, unwitnessed_s}"; done; }
[ -z "${WATCH:-}" ] || watch &
at() { while ((EPOCHSECONDS < MIDNIGHT + $1)); do sleep 0.05; done; }
within 60 test -e "$D/listed" || unfit "no jobs"
[[ $HOW != *restore* ]] || { at -25; wl backup "$D/b" || unfit "no backup"; }
if [[ $HOW = *leader* ]]; then
	n=$(leader); at "${AT:-0}"; touch "$D/fault"; sleep 0.3; kill_root "$n"; [[ $HOW != *manager* ]] || crash manager1
	sleep 3; root "$n"; rm "$D/fault"
fi
if [[ $HOW = *restore* ]]; then
	at "${RESTORE_AT:-20}"; touch "$D/fault"; sleep 2; restoring=(); for n in 1 2 3; do kill_root $n; done
	for n in 1 2 3; do
		find "$D/data-$n" -mindepth 1 ! -name jobs.db -delete; [[ $HOW != *bare* ]] || rm "$D/data-$n/jobs.db"
		wl restore --live "$D/b" --id $n --data "$D/data-$n" --cap "$CAP" --exit &>"$D/restore$n.log" & restoring+=($!)
	done
	wait "${restoring[@]}"; for n in 1 2 3; do root $n; done; confirm; sleep "${WAIT:-0}"; touch "$D/restored"; rm "$D/fault"; echo "restored at $((EPOCHSECONDS - MIDNIGHT))"
fi
wait "$scheduler"; verdict=$?
grep -h 'level=\(ERROR\|WARN\)' "$D"/root?.log | cut -c1-250 | tail -n 12; ps -eo cputimes,etimes,rss,args | grep 'wattlease ' | grep -v python | cut -c1-90; exit $verdict
