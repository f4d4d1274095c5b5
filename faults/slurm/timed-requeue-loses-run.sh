#!/bin/bash
# Needs a real Slurm: see slurmlib.sh. No notice is lost. A job with a time limit was suspended once, and reconciliations have seen that and its return. It runs for 15 s
# more and is requeued. The next list finds it COMPLETING, with the start and end that Slurm expects of its next run, and no time used. That is taken for a suspension.
# Right: it is billed the 20 s or so that it ran. f1db4f7: its last run becomes 0 s with no energy, and no gap. CONTROL=1 gives it no time limit, so that Slurm prints no end.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c 'ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash "$0"' "$0"
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/slurmlib.sh"
heard() { for _ in $(seq 100); do wl job list | grep -q "^$1 " && return; sleep 0.2; done; exit 2; }
printf '#!/bin/sh\n/bin/sleep 6\n' >"$D/epilog"; chmod +x "$D/epilog"
CAP=190kW; up; slurm "Epilog=$D/epilog"
job=$(submit -N4 -A timed $([ "$CONTROL" ] || echo --time=60) --wrap 'sleep 200'); heard "$job"; sleep 4
scontrol suspend "$job"; sleep 5; reconcile || exit 2; scontrol resume "$job"; reconcile; sleep 15
ran=$(squeue -h -j "$job" -o %M); scontrol requeue "$job"; sleep 2; squeue -o '%i %T %S %e %M'; reconcile; sleep 9; reconcile
try job show "$job"; try usage --csv; echo "it ran for $ran"
wl usage --csv | awk -F, -v ran="${ran#0:}" '$1 == "timed" && $3 > 4 * (ran - 4) && $4 > 4 * (ran - 5) * 2500 { ok = 1 } END { exit !ok }'
