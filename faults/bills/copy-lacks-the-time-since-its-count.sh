#!/bin/bash
# 8,192 jobs start after a backup, eight on each of 1,024 nodes, so they are counted every 16 s. The roots are stopped cleanly 10 s after a count, and restored, each with its jobs.db.
# The agents run throughout. The scheduler lists the jobs with their starts, and they end.
# Right (bills.md lists what causes a gap): within 60 s each job lacks at most 6 s, which is for the restore itself. Wrong: the time from the last count to the restore stays a gap too.
# CONTROL=1 stops the roots 3 s after a count.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/manylib.sh"
big 1024; wl backup "$D/b" >/dev/null || unfit "no backup"
began=$EPOCHREALTIME jobs='jobs = [dict(id="%d-%d" % (n, k), nodes=node(n), shares=[dict(cpus=1)]) for k in range(8) for n in range(1, 1025)]'
many "$jobs" <<'END' || exit 2
exec(sys.argv[1]); ok("/v1/jobs/reconcile", dict(jobs=jobs)); time.sleep(5); time.sleep(16 - time.time() % 16 + (3 if control else 10))
END
restore_keeping_records
many "$jobs" "$began" <<'END'
exec(sys.argv[1]); began = float(sys.argv[2])
time.sleep(10); ok("/v1/jobs/reconcile", dict(jobs=jobs, started=[dict(id=j["id"], ago_ms=int(1000 * (time.time() - began))) for j in jobs])); time.sleep(5)
over = time.time(); ok("/v1/jobs/reconcile", dict(jobs=[], elsewhere=True, ended=[dict(id=j["id"], ago_ms=0) for j in jobs]))
while True:
    time.sleep(10); has = collections.Counter()
    for r in runs(): has[r["id"]] += r["measured_s"]
    short = sum(has[j["id"]] < over - began - 6 for j in jobs)
    print("%d of %d jobs that ran %.0f s lack over 6 s; the mean has %.0f s measured" % (short, len(jobs), over - began, sum(has.values()) / len(jobs)))
    if not short or time.time() > over + 60: sys.exit(short > 0)
END
