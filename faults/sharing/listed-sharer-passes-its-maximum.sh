#!/bin/bash
# A low job with a maximum of 1.8kW runs, and a normal job joins its nodes. Two lists then say that both run, so nothing was preempted.
# Right (slurm.md: a shared node "keeps to their lowest maximum"): the nodes keep to it, at least after the lists. CONTROL=1 starts the two in the other order.
# Wrong: they draw 2.5kW for as long as both run, while `job show` says "at most 1.8kW a node".
# shellcheck source=/dev/null
for lib in lib apilib; do source "$(dirname "$0")/../lib/$lib.sh"; done
up; api <<'END' || exit 2
call, jobs = Client(), [dict(id="a", nodes="n[01-32]", priority="low", max_w=1800), dict(id="b", nodes="n[01-32]")]
if os.environ.get("CONTROL"): jobs.reverse()
for job in jobs: assert call("/v1/jobs/start", job)[0] == 200
for _ in 1, 2: time.sleep(2); assert call("/v1/jobs/reconcile", {"jobs": jobs})[0] == 200
END
sleep 3; wl job list; wl node list --json | jq -e '.[0].draw_w <= 1800'
