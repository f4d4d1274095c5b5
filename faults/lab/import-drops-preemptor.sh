#!/bin/bash
# Promise: T19, import.md ("a suspended or preempted job runs from its start for as long as it ran, by Elapsed, Suspended ... It pauses while others need its nodes"; "steps are skipped").
# 1. The manual's own sacct command, taken while job 1 is still running or suspended: End is Unknown, Elapsed 1 h, Suspended 1.5 h. Urgent job 2 had preempted it for those 1.5 h.
#    Job 1 is played without a pause, and job 2 is not in the scenario at all; the note calls that "shared nodes".
#    Cause: verify/workload/jobtable.go `row` calls resize only for a finite end, so Suspended is ignored, the job is not `astray`, and log.go `unshare` gives it the nodes for ever.
# 2. The same kind of export, sorted by Start: the step 5.0 no longer follows its job's row, and is played as a second job on nodes of its own, though 5.batch is in the file.
#    Cause: jobtable.go `isStep` takes ".0" for a step only straight after its job.
# CONTROL=1 gives job 1 an end, and leaves the second file in sacct's order.
. "$(dirname "$0")/../lib/lib.sh"; bad=0 d=2026-03-01T end=Unknown; [ "$CONTROL" ] && end=${d}12:30:00
printf '%s\n' 'JobID|Partition|Start|End|Elapsed|Suspended|NNodes|NodeList' "1|batch|${d}10:00:00|$end|01:00:00|01:30:00|64|n[01-64]" \
  "2|urgent|${d}10:30:00|${d}12:00:00|01:30:00|00:00:00|64|n[01-64]" >"$D/a.psv"
wl lab import "$D/a.psv" --window 3h --priority urgent=high | tee "$D/a.yaml"; grep -q 'id: "2"' "$D/a.yaml" || { echo "WRONG: job 2 is gone"; bad=1; }
printf '%s\n' "5|${d}10:00:00|${d}12:00:00|64" "5.batch|${d}10:00:00|${d}12:00:00|1" "5.0|${d}10:00:09|${d}12:00:00|64" "6|${d}10:00:04|${d}12:00:00|64" >"$D/rows"
{ echo 'JobID|Start|End|NNodes'; if [ "$CONTROL" ]; then cat "$D/rows"; else sort -s -t'|' -k2,2 "$D/rows"; fi; } >"$D/b.psv"
wl lab import "$D/b.psv" --window 3h | tee "$D/b.yaml"; grep -q 'id: "5.0"' "$D/b.yaml" && { echo "WRONG: a step is played as a job"; bad=1; }
exit $bad
