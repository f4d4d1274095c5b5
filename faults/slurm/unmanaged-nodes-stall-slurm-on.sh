#!/bin/bash
# In a pilot, wattlease manages one rack, which is a circuit. Slurm resumes a job's 3,000 nodes, of which four are in that rack.
# Right (slurm.md: nodes that wattlease does not manage are ignored): `slurm on` succeeds within 5 s. CONTROL=1 names only the four.
# Wrong: it asks the roots about each other name in turn, fails after its wait, and so none of the nodes is powered.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[05-64]'; sleep 4
wl circuit add rack 'n[01-64]' 190kW && wl slurm off 'n[01-04]' || exit 2
list='n[01-04],x[0001-2996]'; [ -z "${CONTROL:-}" ] || list='n[01-04]'
SECONDS=0; wl slurm on "$list"; status=$?
echo "exit $status after $SECONDS s"; ((status == 0 && SECONDS <= 5))
