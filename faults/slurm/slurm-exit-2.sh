#!/bin/bash
# `slurm off` switches 3 of 4 nodes off and gives up on the fourth. `slurm on` saves its change and gives up while the floors wait for room.
# Right: exit codes 1 to 3 mean that nothing changed (docs/operating.md), so neither command has one of them; 5 would fit. 541ef50: both exit 2, "bad input".
# CONTROL=1 powers the fourth node down too, and lets `slurm on` wait.
. "$(dirname "$0")/../lib/lib.sh"
CAP=110kW; roots --device bmc; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[05-64]'; [ "$CONTROL" ] || agent n04 2; sleep 8
wl slurm off 'n[01-04]' --wait 6s; off=$?; sleep 12
kill -STOP $PID_manager; wait=2s; [ "$CONTROL" ] && wait=25s
wl slurm on 'n[01-03]' --wait $wait; on=$?; kill -CONT $PID_manager
wl history --who admin; echo "slurm off: exit $off; slurm on: exit $on"
! ((off >= 1 && off <= 3 || on >= 1 && on <= 3))
