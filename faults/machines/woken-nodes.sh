#!/bin/bash
# With power saving, slurmctld runs the prolog before ResumeProgram, so an urgent job is announced while half of its nodes are off. It ends before the next reconciliation.
# Right: once they are on, all 8 nodes are the job's, at its priority, and its record has 8 nodes. 541ef50: 4 nodes; the others are throttled as normal, and are not billed, with no gap.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/queuelib.sh"
CAP=130kW; roots; priorities; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[05-64]'; sleep 8
wl slurm off 'n[01-04]' || exit 2
queue '21 n[01-08] ana fluids urgent'; hook prolog 21 'n[01-08]' ana fluids urgent; wl slurm on 'n[01-04]' || exit 2; agent 'n[01-04]' 2; sleep 8
try node list 'n[01-08]'; members=$(wl node list 'n[01-08]' | grep -cw 21)
queue; hook epilog 21 'n[01-08]' ana fluids urgent; sleep 7; try job show 21
[ "$members" = 8 ] && wl job show 21 --json | grep -q '"nodes":8'
