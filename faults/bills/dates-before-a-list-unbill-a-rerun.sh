#!/bin/bash
# Jobs that the backup has are requeued, and start again on other nodes, with notices. The roots crash, the agents restart, and the roots are restored with every jobs.db.
# The scheduler dates all runs as soon as they serve. From 8 s later it lists and dates them as usual.
# Right (bills.md): each rerun is billed from its start, or has a gap.
# Wrong: its time until the dates or the list is in no bill and no gap. Any record of that time names the old node.
# CONTROL=1 sends a list before the first dates.
COUNT=150 EVERY=15 OVER=80 DATES=1 PROMPT=0.3 DATES_FIRST=$((CONTROL ? 0 : 1)) ROUND=1 ERROR=1.5 SEED=13 PLAN='backup:12 kill:45 agents:47 restore:52' \
	KINDS='end run shrink shrink,end shrink,requeue,start requeue,start requeue,start,end suspend,resume suspend,end suspend,resume,suspend,resume' exec "$(dirname "$0")/stories-through-a-restore.sh"
