#!/bin/bash
# Needs a real Slurm: see slurmlib.sh.
# Promise: J3 (a pinned priority "lasts until the job ends or is suspended"), J10 and I3 (a run is billed to its user), "`slurm reconcile` believes no list that it cannot trust".
# squeue looks users' names up itself. The name service (LDAP, sssd) fails for ONE reconciliation; here that one sees a passwd file without the user. squeue then exits 0 and prints
# "nobody" or the number for every job. The roots take each for another user's job: every run is ended and begun anew, the operator's priority is lost for good, and
# the time until the next list is billed to a user who does not exist. `job show` calls that part "another job" and leaves it out of the total.
# Cause: operator/slurm/reconcile.go believes %u (it could ask for %U and %S too, or send no user when the lookup has failed); state/runs.go jobOf inherits nothing from another user.
# Right: one run, of its own user, still pinned. CONTROL=1 leaves the name service alone.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c 'ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash "$0"' "$0"
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/slurmlib.sh"
CAP=190kW; up; slurm; chmod 755 "$D"
job=$(submit --uid daemon -D /tmp -N2 -A physics --wrap 'sleep 100'); sleep 4; reconcile || exit 2
wl job priority "$job" high --reason deadline || exit 2
if [ "$CONTROL" ]; then cp /etc/passwd "$D/passwd"; else grep -v ^daemon: /etc/passwd >"$D/passwd"; fi
unshare -m sh -c 'mount --bind "$1/passwd" /etc/passwd && squeue -o "%i %u %U %T" && "$2" slurm reconcile --token-file "$1/c/slurm.token"' sh "$D" "$WL"
sleep 5; reconcile; sleep 2; try job list; pinned=$(wl job list | grep -c 'high (pinned)')
scancel "$job"; sleep 3; try job show "$job"; try usage --by user
((pinned == 1)) && [ "$(wl usage --by user --csv | tail -n +2 | cut -d, -f1,2)" = daemon,1 ]
