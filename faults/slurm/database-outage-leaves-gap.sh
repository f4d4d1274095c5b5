#!/bin/bash
# Needs a real Slurm with slurmdbd: see dbdlib.sh. While slurmdbd is down, a job runs for 6 s, is suspended for 10 s, runs for 6 s more and ends.
# Right: reconciliations warn and succeed, and the job pays for no more than its 12 s. Once slurmdbd is back, it has those with no gap. CONTROL=1 leaves slurmdbd running.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c 'ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash "$0"' "$0"
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/slurmlib.sh"; . "$(dirname "$0")/../lib/dbdlib.sh"
CAP=190kW; up; accounted; accounts ana; wl floor set 'n[01-04]' 2.6kW >/dev/null # so that the nodes draw 2.5 kW throughout
reconcile || exit 2; [ "$CONTROL" ] || stop slurmdbd
job=$(submit -N2 -A ana --wrap 'sleep 200'); sleep 6; scontrol suspend "$job"; sleep 10; scontrol resume "$job"; sleep 3
reconcile 2>&1 | tee "$D/said"; [ "$CONTROL" ] || grep -q 'not dated yet' "$D/said" || exit 1
sleep 3; scancel "$job"; sleep 20; reconcile || exit 1; sleep 3; try usage --csv
wl usage --csv | awk -F, '$1 == "ana" && $4 > 2 * 2500 * 14 { bad = 1 } END { exit bad }' || exit 1
[ "$CONTROL" ] || bg slurmdbd slurmdbd -D
for _ in $(seq 60); do reconcile; sacct -n -X -P -j "$job" -o End,JobName | grep -q '[0-9]|wrap' && break; sleep 1; done # some come before slurmctld has caught the database up
sleep 2; reconcile; sleep 4; try job show "$job"; as_sacct ana 2500
