#!/bin/bash
# Needs a real Slurm with slurmdbd: see dbdlib.sh.
# Two roots are down for 30 s, and two jobs start meanwhile. One also ends, and is in no record, though the next list has its times.
# Right: each account has its node time, as a gap, or `usage` names the period as lost. CONTROL=1 leaves the roots up.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c 'ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash "$0"' "$0"
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/slurmlib.sh"; . "$(dirname "$0")/../lib/dbdlib.sh"
CAP=190kW; up; accounted; accounts short long; reconcile || exit 2
[ "$CONTROL" ] || { stop root1; stop root2; }
short=$(submit -N2 -A short --wrap 'sleep 20') long=$(submit -N2 -A long --wrap 'sleep 42'); sleep 30
[ "$CONTROL" ] || { root 1; root 2; }; wl token whoami --timeout 30s >/dev/null; sleep 2; reconcile; sleep 15; reconcile
squeue -t all -o '%i %a %T %M'; try job show "$short"; try job show "$long"; try usage --csv
wl usage --json | grep -q '"lost"' || { wl job show "$short" >/dev/null 2>&1 && as_slurm "$short" "$long"; }
