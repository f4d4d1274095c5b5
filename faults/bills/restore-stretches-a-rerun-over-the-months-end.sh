#!/bin/bash
# A job that the backup has is requeued. Its rerun starts on another node before a month's end, and ends after it. All that has notices, and is measured and recorded.
# The roots then crash, and are restored with every jobs.db. The next lists are as `slurm reconcile` makes them, with no accounting.
# Right (past.md: "every run ends with the month"; bills.md: "no energy is counted twice"): the rerun keeps its two records, one in each month.
# Wrong: the old month's record is stretched to the job's end, and so moves to the new month. It overlaps the other, and has a gap or pays again for that time.
# CONTROL=1 only restarts the roots.
COUNT=2 OVER=65 MONTH=35 STORIES='start@7 requeue@26 start@33 end@41.6; start@7 requeue@26 start@30 end@43' \
	PLAN="backup:25 kill:45 $([ -n "${CONTROL:-}" ] && echo restart || echo restore):56" exec "$(dirname "$0")/stories-through-a-restore.sh"
