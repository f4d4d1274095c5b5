#!/bin/bash
# sacct lists a job whose end never reached the database as running, in every export, for ever. This one began 14 months before the export, on 48 of 64 nodes.
# Right: the day's 24 real jobs are played, or a note or refusal names the job with no end. f1db4f7 plays it all day, and drops 18 real jobs as sharing its nodes.
# CONTROL=1 leaves it out.
. "$(dirname "$0")/../lib/lib.sh"
{ echo 'JobID|Partition|Start|End|Elapsed|Suspended|NNodes|NodeList'
  [ "$CONTROL" ] || echo '7351|batch|2025-01-09T03:00:00|Unknown|420-21:00:00|00:00:00|48|c[01-48]'
  for i in $(seq 0 23); do printf '%d|batch|2026-03-04T%02d:00:00|2026-03-04T%02d:00:00|02:00:00|00:00:00|16|c[%02d-%02d]\n' $((90000 + i)) $((i / 4 * 3)) $((i / 4 * 3 + 2)) $((i % 4 * 16 + 1)) $((i % 4 * 16 + 16)); done; } >"$D/jobs.psv"
wl lab import "$D/jobs.psv" >"$D/out" 2>"$D/said"; cat "$D/said"; grep 7351 "$D/out"; real=$(grep -c 'id: "900' "$D/out"); echo "$real real jobs are played"
((real == 24)) || grep -q 7351 "$D/said"
