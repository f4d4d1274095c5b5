#!/bin/bash
# So many jobs end on one day that their records take all the room, as in full-day-drops-bills. No fault. Then an operator lists the last 100, and asks for the very last.
# Right (past.md): the list takes little memory. The last job has no record, so `job show` does not say that it never ended.
# Wrong: a search held every record of the day, which at 1,400,000 small ones took 2 GB, passed the timeout and cost elections. And `job show` said that
# no such job "has ended in the last 35 days". CONTROL=1 has 3,000 jobs.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/manylib.sh"
big 400
many "$PID_root1" "$PID_root2" "$PID_root3" <<'END'
total, batch, wide = 3000 if control else 120000, 300, "\U00020000"  # a letter of four bytes
tokens = [token("s%d" % n, "scheduler") for n in range(8)]
def job(n): return dict(id=str(n) + wide * 120, name=wide * 250, nodes=node(101 + n % batch), account="many", user=wide * 60, qos=wide * 60, partition=wide * 60)
for first in range(0, total, batch): ok("/v1/jobs/reconcile", dict(jobs=[job(n) for n in range(first, first + batch)]), tokens[first // batch % 8])
ok("/v1/jobs/reconcile", dict(jobs=[dict(id="last", nodes=span(1, 16))])); time.sleep(2); ok("/v1/jobs/end", dict(id="last")); ok("/v1/usage")
def heap(): return next(int(line.split()[1]) // 1024 for line in open("/proc/%s/status" % sys.argv[chosen[0]]) if line.startswith("RssAnon"))
before = most = heap()
with concurrent.futures.ThreadPoolExecutor() as pool:
    began, search = time.time(), pool.submit(ok, "/v1/runs?limit=100")
    while not search.done(): most = max(most, heap()); time.sleep(0.005)
print("a list of %d took %.1f s, and the leader grew from %d MiB to %d" % (len(search.result()["runs"]), time.time() - began, before, most))
status, answer = call("/v1/job?id=" + urllib.parse.quote(job(total - 2 * batch)["id"]))
said = answer.get("message", "")[-120:]; print("a late job:", status, said)
sys.exit(0 if most - before < 100 and "has ended in the last" not in said else 1)
END
