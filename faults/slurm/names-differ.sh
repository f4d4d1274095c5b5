#!/bin/bash
# Slurm pads its node names otherwise than the cluster file does, so no job has a node that wattlease knows. This is step 5 of slurm.md, the check of a new set-up.
# Right: reconcile fails, or it or `status` names the nodes that matched nothing. 541ef50: "running jobs: 2", exit 0, while `job list` is empty and `status` has no warning.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/queuelib.sh"
up; priorities; queue '1 n[001-016] ana storm urgent' '2 n[017-064] bob filler spare'
out=$(wl slurm reconcile 2>&1); code=$?; echo "$out [exit $code]"; try job list; sleep 1; wl status | grep -E '^(jobs|warning)'
[ $code != 0 ] || { echo "$out"; wl status; } | grep -qE 'n\[?0[01][0-9]'
