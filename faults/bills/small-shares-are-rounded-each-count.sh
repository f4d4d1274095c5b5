#!/bin/bash
# For a minute, nodes that draw 2,500 W each have 128 to 440 jobs with equal shares. Another has a job with 126 CPUs, and pods with a tenth of one or less. No fault.
# Right (past.md): with no gap, each job's energy is within 1% of its share, here with a joule to spare, and so a node's jobs add up to the node.
# Wrong: each count, 2 s apart, is rounded to whole joules, and the rest is dropped. A steady share is rounded the same way each time.
# CONTROL=1 has a tenth of the jobs, and pods with whole CPUs.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/manylib.sh"
big 8
many <<'END'
cpus = {n: [1] * (count // 10 if control else count) for n, count in enumerate((128, 256, 300, 400, 440), 1)}
cpus[6] = [126] + [part * (100 if control else 1) for part in (0.01, 0.02, 0.04, 0.06, 0.1)]
jobs = [dict(id="%d-%d" % (n, i), nodes=node(n), shares=[dict(cpus=part)]) for n in cpus for i, part in enumerate(cpus[n])]
time.sleep(3); ok("/v1/jobs/reconcile", dict(jobs=jobs)); time.sleep(60)
ok("/v1/jobs/reconcile", dict(jobs=[], ended=[dict(id=job["id"], ago_ms=0) for job in jobs])); time.sleep(8)
found, wrong = {r["id"]: r for r in runs()}, 0
if any(r["gap_s"] > 0.1 for r in found.values()): unfit("some job has a gap")
for n, parts in cpus.items():
    paid = [found["%d-%d" % (n, i)]["energy_j"] for i in range(len(parts))]
    owed = [2500 * found["%d-%d" % (n, i)]["measured_s"] * part / sum(parts) for i, part in enumerate(parts)]
    off = sum(abs(p - o) > o / 100 + 1 for p, o in zip(paid, owed)); wrong += off
    print("%d jobs pay %.1f%% of their node, and %d are off: %s" % (len(parts), 100 * sum(paid) / sum(owed), off, ", ".join("%d J for %.1f" % both for both in list(zip(paid, owed))[:6])))
sys.exit(wrong > 0)
END
