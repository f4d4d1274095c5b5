#!/bin/bash
# An operator suspends a job, a reconciliation sees that, and the operator resumes it. It runs 15 s more, and ends before the next reconciliation.
# Right: its 16 nodes are billed for about 19 s, or what is missing shows as a gap: 270 node-seconds or more in all. 541ef50: the 15 s are in no record.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/queuelib.sh"
CAP=190kW; up; job='31 n[01-16] bob filler batch'
queue "$job"; hook prolog $job; sleep 4
queue "$job SUSPENDED"; wl slurm reconcile; sleep 2
queue "$job"; sleep 15
queue; hook epilog $job; wl slurm reconcile; sleep 7; try job show 31
[ "$(billed filler node_s)" -ge 270 ]
