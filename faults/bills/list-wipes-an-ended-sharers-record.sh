#!/bin/bash
# Two jobs share a node. One ends before a backup and the other after it, and no list has had either. Their records are right.
# A power cut kills the agents, and the roots are restored, each with its jobs.db. The scheduler lists its jobs, and dates them as they ran.
# Right (bills.md: "The rest keeps what was measured"): each job keeps its energy, to within 1.5 s of a node.
# Wrong: the first list puts the second job's time in doubt, so the first is counted again, and its shared time becomes a gap. CONTROL=1 leaves the agents alone.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/restorelib.sh"; . "$(dirname "$0")/manylib.sh"; . "$(dirname "$0")/truthlib.sh"
CAP=200kW; steady 4
scheduler <<'P'
ok("/v1/jobs/reconcile", dict(jobs=[]))
for id in ("early", "late"):
    jobs[id] = dict(notice=dict(id=id, nodes=span(1, 1), shares=[dict(gpus=1)]), started=time.time()); ok("/v1/jobs/start", jobs[id]["notice"]); time.sleep(1)
time.sleep(12); end("early"); time.sleep(3)
P
backup
scheduler <<'P'
time.sleep(2); end("late"); time.sleep(4)
for id, j in jobs.items(): j["before"] = bill(id)
P
[ "${CONTROL:-}" ] || { crash agent1; agent "$NODES"; }
restore_all TERM
scheduler <<'P'
time.sleep(4); wrong = 0
for _ in range(2): reconcile(); time.sleep(5)
for id in jobs:
    before, after = jobs[id]["before"], bill(id); bad = abs(before[0] - after[0]) > 1.5; wrong += bad
    print("%s%s paid %.1f s of a node with a gap of %.1f, and now %.1f with %.1f" % ("WRONG: " * bad, id, *before, *after))
sys.exit(wrong > 0)
P
