#!/bin/bash
# Needs root and a real Slurm: see slurmlib.sh. Set up as slurm.md says; n01 never boots, and Slurm gives it up as powered down.
# Right: it is off again. 541ef50: silent, with its floor reserved for good.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -n "$0"
ip link set lo up; ip link add own type veth peer name peer; ip addr add 10.61.9.1/24 dev own; ip link set own up # Slurm wants an address beside loopback
. "$(dirname "$0")/../lib/lib.sh"
. "$(dirname "$0")/../lib/slurmlib.sh"; CAP=190kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[05-64]'; sleep 3
for verb in off on; do printf '#!/bin/sh\n%s slurm %s "$1" --cluster %s/c --token-file %s/c/power.token\n' "$(command -v "$WL")" $verb "$D" "$D" >"$D/$verb"; chmod +x "$D/$verb"; done
slurm "SuspendProgram=$D/off" "ResumeProgram=$D/on" "ResumeFailProgram=$D/off" SuspendTime=3600 SuspendTimeout=6 ResumeTimeout=12
scontrol update nodename='n0[1-4]' state=power_down; kill $PID_slurmd1 $PID_slurmd2 $PID_slurmd3 $PID_slurmd4; sleep 16
id=$(submit -w n01 --wrap true); sleep 35; scancel $id
sinfo -p batch; wl node list 'n0[1-4]'
wl node list n01 | grep -qw off
