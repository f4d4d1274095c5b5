#!/bin/bash
# A cluster was upgraded from 0.1.0. Job 1 ends. Root 1's jobs.db is damaged once, and it fills a new one from the others, as it should.
# Later the other two disks are lost, and the loss is accepted. Root 1 has every record.
# Right (past.md: they fail only if "no root has the past"): usage has job 1, and a backup can be taken.
# 8c6eea0: usage, job show and backup fail for good with "no root has whole records ... Restore a backup", until the old jobs.db.damaged is removed.
# CONTROL=1 leaves the damage out.
NEW=$WL WL=$FORMAT1; . "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; roots; cd "$D" || exit 2
for n in 1 2 3; do stop root$n; done; WL=$NEW; for n in 1 2 3; do root $n; done; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent "$NODES"; sleep 4
wl job start 1 'n[01-08]' --account ana >/dev/null && sleep 2 && wl job end 1 >/dev/null || exit 2; sleep 4
stop root1; [ -n "${CONTROL:-}" ] || truncate -s 4096 data-1/jobs.db; root 1; sleep 6; try root list; wl usage >/dev/null || exit 2
for n in 1 2 3; do stop root$n; done; rm -r data-2 data-3; root 2; root 3; root 1 --accept-loss --cap 190kW; confirm; sleep 5
try usage; wl usage 2>/dev/null | grep -q ana; right=$?
((right == 0)) || { rm data-1/jobs.db.damaged; sleep 2; echo "with the old file removed:"; try usage; }
exit $right
