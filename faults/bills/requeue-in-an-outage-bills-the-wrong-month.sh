#!/bin/bash
# A job's second run begins after the backup. The roots crash, a month ends, the job is requeued, and the roots are restored with every jobs.db. There is no accounting.
# Right (past.md: "each month's bill has what was drawn in that month"): each month pays for its own time, and no two runs overlap.
# Wrong: the kept run is stretched over the month's end, so the new month pays for all of it. The backup's run also has the time after midnight, on the old node. CONTROL=1 only restarts the roots.
COUNT=20 OVER=56 MONTH=40 PROMPT=2 STORIES='start@2 requeue@17 start@27 requeue@44; start@2 suspend@17 resume@27 requeue@44' \
	PLAN="backup:15 kill:38 $([ -n "${CONTROL:-}" ] && echo restart || echo restore):46" exec "$(dirname "$0")/stories-through-a-restore.sh"
