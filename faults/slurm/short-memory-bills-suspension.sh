#!/bin/bash
# Needs a real Slurm with slurmdbd: see dbdlib.sh. The site has MinJobAge=2, to keep slurmctld small. No notice is lost. A job runs for 4 s, is suspended for 12 s, and is
# cancelled. By the next reconciliation, about 30 s after the last, Slurm has dropped it. slurm.md counts on 5 minutes, and never names MinJobAge.
# Right: it is billed about 4 s, or the reconciliation warns of MinJobAge. f1db4f7 bills about 16 s, with no gap. CONTROL=1 keeps Slurm's default of 300.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c 'ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash "$0"' "$0"
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/slurmlib.sh"; . "$(dirname "$0")/../lib/dbdlib.sh"
heard() { for _ in $(seq 100); do wl job list | grep -q "^$1 " && return; sleep 0.2; done; exit 2; }
CAP=190kW; up; began=$SECONDS; accounted "MinJobAge=$([ "$CONTROL" ] && echo 300 || echo 2)"; accounts paused
sleep $((began + 33 - SECONDS)) # Slurm sweeps once a minute from its start
job=$(submit -N4 -A paused --wrap 'sleep 100'); heard "$job"; sleep 3; reconcile || exit 2; sleep 1
scontrol suspend "$job"; sleep 12; ran=$(squeue -h -j "$job" -o %M); scancel "$job"; sleep 15
[ "$CONTROL" ] || while squeue -h -t all | grep -q .; do sleep 1; done
reconcile 2>&1 | tee "$D/said"; sleep 2; try usage --csv; echo "it ran for $ran"
grep -q MinJobAge "$D/said" || wl usage --csv | awk -F, -v ran="${ran#0:}" '$1 == "paused" && $3 < 4 * (ran + 4) { ok = 1 } END { exit !ok }'
