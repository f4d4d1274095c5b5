#!/bin/bash
# Three jobs are suspended, before or after a backup, and are resumed after the last list before a crash. The roots are restored with every jobs.db.
# The first list comes as soon as they serve. It is as `slurm reconcile` makes it, with no accounting, and gives each job's total and its last resumption.
# Right (bills.md: time that cannot be placed is a gap): the time since each resumption is billed, or is a gap.
# Wrong: each job is billed only from the restore or from that list. There is no gap, and no later list mends it.
# CONTROL=1 only restarts the roots.
COUNT=3 EVERY=30 OVER=70 PROMPT=0.01 STORIES='start@3 suspend@6 resume@36; start@1 suspend@1.5 resume@40; start@22 suspend@28 resume@45' \
	PLAN="backup:12 kill:54 $([ -n "${CONTROL:-}" ] && echo restart || echo restore):55" exec "$(dirname "$0")/stories-through-a-restore.sh"
