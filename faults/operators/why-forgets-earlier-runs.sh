#!/bin/bash
# A job is held at 1.4 kW of the 2.5 it wants for 8 s, is suspended or requeued, and has a short last run with no throttling. `why` then speaks of that
# last run alone as if it were the job: "It ran from ... (3s)", "no throttling is seen" or "not limited by power", with no word of the other runs.
# Every preempted, requeued or gang-scheduled job is so. `job show` has the earlier run, and the answer's `ended.earlier` has it too.
# Right: the answer names the cap, or at least says that there were earlier runs. CONTROL=1 leaves the job in one run.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; wl token create slurm --role scheduler >"$D/t" 2>/dev/null; chmod 600 "$D/t"
hook() { SLURM_SCRIPT_CONTEXT=$1_slurmctld SLURM_JOB_ID=7 SLURM_JOB_NODELIST='n[01-64]' SLURM_JOB_USER=ana wl slurm hook --token-file "$D/t" || exit 2; }
hook prolog; wl cap set 90kW >/dev/null; sleep 8; wl cap set 190kW >/dev/null; sleep 2
[ "$CONTROL" ] || { hook epilog; sleep 2; hook prolog; } # scontrol requeue
sleep 3; hook epilog; try job show 7; try why 7
wl why 7 | grep -qE 'by the cap|earlier|runs'
