#!/bin/bash
# After a backup, a job runs alone on n00001 for 15 s, and both its notices are lost. On other nodes, a job that the backup has gets a second node, and ends after the first.
# The roots are restored, and keep jobs.db. The scheduler lists, and dates the lost job, twice.
# Right (bills.md): "Dates that come within an hour ... add jobs that the roots never heard of".
# Wrong: the book does not answer for the grown job's kept record, so no date adds any time before its end, on any node. The lost job has no record and no gap.
# CONTROL=1 leaves the other job as it is.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/restorelib.sh"; . "$(dirname "$0")/manylib.sh"; . "$(dirname "$0")/truthlib.sh"
CAP=200kW; steady 8; scheduler <<<'ok("/v1/jobs/start", dict(id="wide", nodes=node(5))); time.sleep(2)'; backup
scheduler <<'E'
time.sleep(2); jobs["lost"] = dict(notice=dict(id="lost", nodes=node(1)), started=time.time()); time.sleep(8)
if not control: ok("/v1/jobs/start", dict(id="wide", nodes=span(5, 6), resize=True))
time.sleep(7); end("lost", notice=False); time.sleep(3); ok("/v1/jobs/end", dict(id="wide")); time.sleep(5)
E
restore_all KILL
scheduler <<<'time.sleep(10); reconcile(); time.sleep(6); reconcile(); time.sleep(6); paid, gap = bill("lost"); print("it ran for 15 s, and has", paid, "and a gap of", gap); sys.exit(paid + gap < 13)'
