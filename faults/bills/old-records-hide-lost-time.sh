#!/bin/bash
# On 0.2.0, job 1 ends, a backup is taken, and root 3 dies. The other two are upgraded, job 2 ends, and then their disks are lost.
# The backup is restored, with root 3's jobs.db put back as past.md advises. Job 2 is on no disk.
# Right (past.md: "usage names each period for which no root has records"): usage has a `lost` period that covers job 2's end.
# 8c6eea0: job 2 is missing, and usage names no lost period on any root, so the bill passes for whole. Every later backup says the same.
# CONTROL=1 does not put the file back.
NEW=$WL WL=$FORMAT2; . "$(dirname "$0")/../lib/lib.sh"
job() { wl job start "$1" 'n[01-08]' --account "$2" >/dev/null && sleep 2 && wl job end "$1" >/dev/null || exit 2; sleep 4; }
CAP=190kW; up; cd "$D" || exit 2
job 1 ana; wl backup b || exit 2; for n in 3 1 2; do stop root$n; done
WL=$NEW; root 1 --without 3; root 2; stop manager; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; stop agent; agent "$NODES"; sleep 3
job 2 bob; try usage; stop root1; stop root2; rm -r data-1 data-2; mv data-3 lost-3; restoring=()
[ -n "${CONTROL:-}" ] || { mkdir data-3; cp lost-3/jobs.db data-3; }
for n in 1 2 3; do wl restore --live b --id $n --data "data-$n" --cap 190kW --exit >/dev/null 2>&1 & restoring+=($!); done
for pid in "${restoring[@]}"; do wait "$pid" || exit 2; done
for n in 1 2 3; do root $n; done; confirm; sleep 5; try usage
wl usage --json | grep -q '"lost"'
