#!/bin/bash
# Needs root, a real Slurm (see slurmlib.sh) and a user `slurm`. Slurm has SlurmUser=root and PrivateData=jobs. The packaged reconcile unit has
# User=slurm, to whom squeue then lists nothing, so each reconciliation ends every running job and exits 0.
# Right: the job stays, or the reconciliation fails. CONTROL=1 leaves PrivateData out.
[ -n "$INSIDE" ] || INSIDE=1 exec unshare -n bash "$0"
ip link set lo up; ip link add d0 type veth peer name d1; ip addr add 10.61.9.1/24 dev d0; ip link set d0 up
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/slurmlib.sh"
up; if [ "$CONTROL" ]; then slurm; else slurm PrivateData=jobs; fi
chmod 755 "$D" "$D/c"; chmod 644 "$D"/c/{cluster.yaml,ca.pem}; chown slurm "$D/c/slurm.token"
id=$(submit -N2 --wrap 'sleep 60'); sleep 4; try job list
setpriv --reuid slurm --regid slurm --clear-groups "$WL" slurm reconcile --token-file "$D/c/slurm.token"; echo "[exit $?]"
squeue; wl job list | tee "$D/jobs"; scancel "$id"; sleep 1; grep -q "^$id " "$D/jobs"
