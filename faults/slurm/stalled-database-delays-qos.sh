#!/bin/bash
# Needs a real Slurm with slurmdbd: see slurmlib.sh and dbdlib.sh. slurmdbd stalls; slurmctld goes on from its cache. The packaged unit asks sacctmgr for the names
# of QOSs, only to warn of slips, and does not watch until that has timed out after 20 s. An urgent job starts meanwhile.
# Right: it is high within 6 s; slurm.md says about 2. f1db4f7: after about 20 s. CONTROL=1 leaves slurmdbd running.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c 'ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash "$0"' "$0"
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/slurmlib.sh"
heard() { for _ in $(seq 100); do wl job list | grep -q "^$1 " && return; sleep 0.2; done; exit 2; }
. "$(dirname "$0")/../lib/dbdlib.sh"; CAP=190kW; up; accounted; echo 'rush: high' >"$D/c/qos.yaml"
sacctmgr -i add qos rush >/dev/null && sacctmgr -i modify user root set qos+=rush >/dev/null || exit 2; sleep 2
[ "$CONTROL" ] || kill -STOP "$PID_slurmdbd"
bg unit "$WL" slurm reconcile --token-file "$D/c/slurm.token" --watch 30s; sleep 1
job=$(submit -N4 --qos rush --wrap 'sleep 100'); heard "$job"; began=$SECONDS
until wl job list | grep -q "^$job .*high" || ((SECONDS - began > 30)); do sleep 0.3; done
took=$((SECONDS - began)); kill -CONT "$PID_slurmdbd"; cat "$D/unit.log"; echo "high after $took s"; sleep 3; scancel "$job"; sleep 4; ((took <= 6))
