#!/bin/bash
# 400 plain jobs share 200 nodes, and many start after a backup. None is suspended or requeued. The roots crash, and are restored with every jobs.db.
# The first list comes half a second after they serve. It is as `slurm reconcile` makes it, with no accounting.
# Right (bills.md): each job pays its share, or less with a gap.
# Wrong: some jobs that only the files had lose the time from the last list to the crash, with no gap, and their neighbours pay for it.
# CONTROL=1 only restarts the roots.
COUNT=200 EVERY=30 OVER=64 KINDS='end run' SHARE=1 SEED=5 PROMPT=${PROMPT:-0.5} MONTH=${MONTH:-25} \
	PLAN="backup:12 kill:45 $([ -n "${CONTROL:-}" ] && echo restart || echo restore):46" exec "$(dirname "$0")/stories-through-a-restore.sh"
