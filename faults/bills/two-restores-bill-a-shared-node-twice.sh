#!/bin/bash
# Jobs share nodes, with lists and dates as Slurm's connector makes them. The roots crash twice, and are restored from one backup each time, with every jobs.db.
# Two jobs with equal shares (j134-0 and j134-1) start between the backup and the first crash. Between the crashes one is suspended, and the other shrinks.
# Right (bills.md: "no energy is counted twice"): each pays half of their node.
# Wrong: the first pays nearly all of it for 25 s, and the second still pays its half. There is no gap.
# CONTROL=1 only restarts the roots after the second crash.
COUNT=150 EVERY=15 OVER=80 DATES=1 PROMPT=2 SHARE=1 SEED=14 PLAN="backup:12 kill:30 restore:33 kill:52 $([ -n "${CONTROL:-}" ] && echo restart || echo restore):55" \
	KINDS='end run shrink shrink,end shrink,requeue,start requeue,start requeue,start,end suspend,resume suspend,end suspend,resume,suspend,resume' exec "$(dirname "$0")/stories-through-a-restore.sh"
