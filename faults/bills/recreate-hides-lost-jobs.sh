#!/bin/bash
# A job ends. All disks are lost with no backup, and the cluster is created again with --create --accept-loss. Another job ends.
# Right: `usage` names the period for which no root has records (past.md), as it does after a restore. It gives the day's total as whole.
# CONTROL=1 restores a backup from before the first job instead.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; cd "$D" || exit 2
job() { wl job start "$1" 'n[01-16]' --account ana; sleep 3; wl job end "$1"; sleep 2; }
{ wl backup b; job A; } >/dev/null; try usage
for n in 1 2 3; do stop root$n; rm -r "data-$n"; done
for n in 1 2 3; do if [ -n "$CONTROL" ]; then bg root$n "$WL" restore --live b --id $n --data "data-$n" --cap 190kW; else root $n --create --accept-loss --cap 190kW; fi; done
confirm; sleep 16; job B >/dev/null; try usage; wl usage --json | grep -q '"lost"'
