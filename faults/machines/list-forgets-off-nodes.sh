#!/bin/bash
# As woken-nodes, at a site whose Slurm also has nodes that wattlease does not manage (or whose jobs share nodes), so that a list names more nodes than are registered.
# An urgent job is announced while half of its nodes are off, and the timer's reconciliation comes before ResumeProgram.
# Right: "they join it with `slurm on`": all 8 nodes are the job's, and its record has 8. cf1896d: the list loses the nodes that are off, and wipes the hook's
# note of them. They are throttled as normal until the next list, and are not billed, with no gap. CONTROL=1 leaves the unmanaged job out.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/queuelib.sh"
CAP=130kW; roots; priorities; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[05-64]'; sleep 8
wl slurm off 'n[01-04]' || exit 2
other='20 cpu[001-100] bob genes batch'; [ -z "$CONTROL" ] || other=
queue "$other" '21 n[01-08] ana fluids urgent CONFIGURING'; hook prolog 21 'n[01-08]' ana fluids urgent; try slurm reconcile
wl slurm on 'n[01-04]' || exit 2; agent 'n[01-04]' 2; sleep 8
try node list 'n[01-08]'; members=$(wl node list 'n[01-08]' | grep -cw 21)
queue "$other"; hook epilog 21 'n[01-08]' ana fluids urgent; sleep 4; try job show 21
[ "$members" = 8 ] && wl job show 21 --json | grep -q '"nodes":8'
