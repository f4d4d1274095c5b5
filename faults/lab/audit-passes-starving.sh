#!/bin/bash
# The only job on an idle machine stays near its floor, but probes feed it for a moment every few seconds, and the audit fails only a debt that lasts throughout 10 s.
# Right: the job gets its watts, or the audit says that `reuse` broke. 541ef50: 1% of the cap is stranded for the whole run, and `reuse` "held".
. "$(dirname "$0")/../lib/simlib.sh"
score scenarios/hard/lone-job.yaml
[ "$(figure reuse)" = BROKEN ] || awk -v stranded="$(figure stranded_pct)" 'BEGIN { exit stranded > 0.5 }'
