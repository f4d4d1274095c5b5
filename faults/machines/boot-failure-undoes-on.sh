#!/bin/bash
# Needs a real Slurm: see slurmlib.sh.
# Promise: I7, B1 (`slurm on` succeeds once the floors are reserved, and the node may then be powered). slurm.md, Power saving, is followed to the letter: --wait 25 s, SuspendTimeout 30 s.
# n01 boots, but its slurmd does not answer in time, so Slurm runs ResumeFailProgram, which is the SuspendProgram (step 4). Slurm does NOT wait SuspendTimeout after that program. The node is brought back
# at once with `scontrol update state=resume`, as the manual says, and booted for the next job. `slurm on` exits 0, as the node is still on. The old `slurm off` is still looking, finds the agent
# silent during the reboot, and frees the floor. The node comes up unreserved, and then stays "off", with no lease, while Slurm uses it.
# Right: the node stays on. CONTROL=1 resumes the node only after that program has ended.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c 'ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash "$0"' "$0"
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/slurmlib.sh"
CAP=190kW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[02-64]'
switch="--cluster $D/c --token-file $D/c/power.token >>$D/log 2>&1"
printf '#!/bin/sh\necho "suspend begins" >>%s/log; %s slurm off "$1" %s; echo "off exit $?" >>%s/log\n' "$D" "$WL" "$switch" "$D" >"$D/suspend"
printf '#!/bin/sh\n%s slurm on "$1" %s; echo "on exit $?" >>%s/log\n' "$WL" "$switch" "$D" >"$D/resume"; chmod +x "$D/suspend" "$D/resume"; : >"$D/log"
slurm "SuspendProgram=$D/suspend" "ResumeProgram=$D/resume" "ResumeFailProgram=$D/suspend" SuspendTime=3600 SuspendTimeout=30 ResumeTimeout=8
await() { for _ in $(seq 250); do (($(grep -c "$1" "$D/log") >= $2)) && return; sleep 0.2; done; cat "$D/log"; sinfo; squeue; exit 2; }
stop slurmd1; scontrol update nodename=n01 state=power_down; await 'off exit' 1; scontrol update nodename=n01 state=resume # this script plays the machine
submit -w n01 --wrap 'sleep 100' >/dev/null; await 'on exit 0' 1; agent n01 1 # it boots, without slurmd
await 'suspend begins' 2; submit -w n01 --wrap 'sleep 100' >/dev/null
if [ "$CONTROL" ]; then stop agent1; await 'off exit' 2; fi
scontrol update nodename=n01 state=resume; await 'on exit 0' 2
[ "$CONTROL" ] || { stop agent1; await 'off exit' 2; } # its shutdown has taken these seconds, and it now boots again
sleep 5; wl status | grep ^floors; agent n01 1; sleep 4; wl status | grep ^warning
cat "$D/log"; sinfo -h -n n01 -p batch -o '%N %T'; try node list n01; state=$(wl node list n01 | awk 'NR == 2 { print $3 }'); scancel -u root; [ "$state" != off ]
