#!/bin/bash
# An urgent job preempts a scavenger by suspending it (PreemptMode=SUSPEND,GANG), and one reconciliation sees that. The scavenger resumes, runs 15 s more and ends before the next.
# Right: its 16 nodes are billed for about 19 s, or what is missing shows as a gap: 270 node-seconds or more in all. 541ef50: about 100, and the rest is in no record; meanwhile it is served as normal.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/queuelib.sh"
CAP=140kW; up; priorities
low='31 n[01-16] bob filler spare' high='32 n[01-16] ana storm urgent'
queue "$low"; hook prolog $low; sleep 4
queue "$low SUSPENDED" "$high"; hook prolog $high; sleep 2; wl slurm reconcile; sleep 2
queue "$low"; hook epilog $high; sleep 14; try node list n01; sleep 1
queue; hook epilog $low; wl slurm reconcile; sleep 7; try job show 31; try usage --csv
[ "$(billed filler node_s)" -ge 270 ] # which includes any gap
