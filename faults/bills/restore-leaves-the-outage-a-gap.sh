#!/bin/bash
# Jobs run through a crash of the roots and a restore, with every jobs.db. The agents run throughout, and a prompt list confirms the jobs. There is no accounting.
# Right (bills.md: "billed in full if a reconciliation ... says that it ran on"): no job has a gap of 10 s.
# Wrong: the outage is a gap, for a job that the backup has and for one that only the files had. One that began in the outage is billed only from the restore, with no gap.
# CONTROL=1 only restarts the roots.
said=$(COUNT=100 EVERY=30 OVER=58 PROMPT=0.01 STORIES='start@22; start@3; start@14' \
	PLAN="backup:10 kill:20 $([ -n "${CONTROL:-}" ] && echo restart || echo restore):45" "$(dirname "$0")/stories-through-a-restore.sh"); status=$?
echo "$said"; ((status == 0)) || exit $status
! grep -qE 'measured [0-9.]+, gap [0-9]{2,}' <<<"$said"
