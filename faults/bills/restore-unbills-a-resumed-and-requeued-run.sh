#!/bin/bash
# A job is suspended at the last list before a crash. It is resumed and requeued before the first list after the restore. There is no accounting.
# Right (bills.md): the resumed run is a gap, as it is with no restore.
# Wrong: it is in no bill and no gap.
# CONTROL=1 only restarts the roots.
COUNT=2 EVERY=30 OVER=66 STORIES='start@3 suspend@20 resume@35 requeue@48; start@18 suspend@25 resume@35 requeue@48' \
	PLAN="backup:15 kill:50 $([ -n "${CONTROL:-}" ] && echo restart || echo restore):51" exec "$(dirname "$0")/stories-through-a-restore.sh"
