#!/bin/bash
# A job with 7 GPUs is in a list. A job with 1 then starts beside it, and ends after 6 s, both by notices. The larger one ends later, and its notice is lost.
# The next list lacks it and has no date for its end, so its time since the last list is a gap (api.md).
# Right (past.md: "a job never pays for a guess"): the small job pays an eighth of the node, or has a gap.
# Wrong: its record is right at first, and the list then "corrects" it to the whole node, with no gap and no shared time. Beside 40 such jobs it pays 41 times its share.
# CONTROL=1 dates the end.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/manylib.sh"
big 8
many <<'END'
large, small = (dict(id=id, nodes=node(1), shares=[dict(gpus=gpus)]) for id, gpus in (("large", 7), ("small", 1)))
for _ in range(2): ok("/v1/jobs/reconcile", dict(jobs=[large])); time.sleep(3)
ok("/v1/jobs/start", small); time.sleep(6); ok("/v1/jobs/end", dict(id="small")); time.sleep(4)
ok("/v1/jobs/reconcile", dict(jobs=[], ended=[dict(id="large", ago_ms=1000)] if control else [])); time.sleep(8)
run, = (r for r in runs() if r["id"] == "small")
owed = 2500 * run["measured_s"] / 8
print("the small job owes %.0f J for %.1f s, and pays %s, with a gap of %.1f s" % (owed, run["measured_s"], run["energy_j"], run["gap_s"]))
sys.exit((run["energy_j"] or 0) > 1.05 * owed)
END
