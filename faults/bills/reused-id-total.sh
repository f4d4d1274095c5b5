#!/bin/bash
# Ana's job 7 ends. Slurm's ids start again, and Bob's job 7 runs on two nodes.
# Right: Bob's job "inherits nothing" (past.md): the text of `job show` gives no total with Ana's energy, or says whose the earlier run was.
# 57e97dd: under "user bob" it says "total 118Wh measured in these 2 runs", of which Bob drew 4, and names no other owner. CONTROL=1 gives Bob's job another id.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW up; id=7; [ "$CONTROL" ] && id=8
{ wl job start 7 'n[01-32]' --user ana --account phys; sleep 5; wl job end 7; wl job start $id 'n[33-34]' --user bob --account chem; sleep 3; wl job end $id; } >/dev/null
try job show $id | tee "$D/shown"
! grep -q '^total' "$D/shown" || grep -q ana "$D/shown"
