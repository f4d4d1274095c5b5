#!/bin/bash
# `slurm off` gives up while the leader still probes the nodes, as its last try does with the default 25 s; here --wait is short. The program has ended within SuspendTimeout, as
# slurm.md asks. Slurm then resumes the nodes, and `slurm on` succeeds. A moment later the leader saves the abandoned `node off`, and gives their floors to others while they boot.
# Right: after `slurm on` has succeeded the nodes are on, and get leases. 541ef50: they boot with no floor reserved, and stay off, at 1.2kW. CONTROL=1 lets `slurm off` finish.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-16]' 1; agent 'n[17-64]' 2; sleep 4; stop agent1; sleep 7
wait=800ms; [ "$CONTROL" ] && wait=25s
try slurm off 'n[01-16]' --wait $wait; try slurm on 'n[01-16]' | tee "$D/on"; grep -q 'exit 0' "$D/on" || exit 2
sleep 5; wl status | grep -E '^(floors|nodes)'; agent 'n[01-16]' 3; sleep 5 # they have booted
wl history --limit 3; wl node list n01; wl status | grep ^warning
wl node list n01 | grep -qw ok
