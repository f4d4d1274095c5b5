#!/bin/bash
# Needs a real Slurm: see slurmlib.sh. A job waits about 10 s for its node to boot, runs for 12 s after a reconciliation, and is suspended.
# Right: its run lasts until the suspension. 8c6eea0: Slurm's time used leaves the boot out, so the run ends that much earlier, with no gap. CONTROL=1 needs no boot.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c 'ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash "$0"' "$0"
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/slurmlib.sh"
CAP=190kW; up; slurm SuspendProgram=/bin/true ResumeProgram=/bin/true SuspendTime=3600 SuspendTimeout=2 ResumeTimeout=60
await() { for _ in $(seq 300); do "${@:2}" | grep -q "$1" && return; sleep 0.2; done; exit 2; }
[ "$CONTROL" ] || { scontrol update nodename=n01 state=power_down; stop slurmd1; await '~' sinfo -h -n n01 -o %t; }
job=$(submit -w n01 -A booted --wrap 'sleep 200'); await "^$job " wl job list; began=$SECONDS
[ "$CONTROL" ] || { sleep 10; bg slurmd1 slurmd -D -b -N n01; }
await RUNNING squeue -h -o %T; reconcile || exit 2; sleep 12; scontrol suspend "$job"; had=$((SECONDS - began)); sleep 5; reconcile; sleep 4
squeue; try usage; echo "it had its node for $had s"
wl usage --csv | awk -F, -v had=$had '$1 == "booted" && $3 > had - 4 && $3 < had + 4 { ok = 1 } END { exit !ok }'
