#!/bin/bash
# Needs a real Slurm: see slurmlib.sh. A user runs `scancel --signal=STOP` on her own batch job. Slurm signals only its steps, so the script computes on,
# keeps its nodes, and squeue lists it in the state STOPPED. Reconciliation asks squeue only for RUNNING and CONFIGURING, and ends the job.
# Right: the job stays listed at its partition's low priority, and all its 16 s on 2 nodes are billed or shown as a gap (28 node-seconds or more).
# 541ef50: it is ended after 3 s; its nodes are served as normal, and the rest is in no record. CONTROL=1 sends no signal.
[ "$INSIDE" ] || exec env INSIDE=1 unshare -n bash -c 'ip link set lo up; ip addr add 10.0.0.1/32 dev lo; exec bash "$0"' "$0"
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/slurmlib.sh"
CAP=190kW; up; echo 'batch: low' >"$D/c/partitions.yaml"; slurm
id=$(submit -N2 -A fluids --wrap "for i in \$(seq 16); do sleep 1; echo \$i >$D/progress; done"); sleep 3
[ "$CONTROL" ] || scancel --signal=STOP $id; sleep 1; reconcile; sleep 5
squeue; echo "the script has done $(cat "$D/progress") of its 16 steps"; try job list; listed=$(wl job list | grep -c "^$id .*low")
sleep 12; echo "the script has done $(cat "$D/progress") of its 16 steps"; reconcile; sleep 2; try usage --csv
[ "$listed" = 1 ] && wl usage --csv | awk -F, '$1 == "fluids" && $3 >= 28 { ok = 1 } END { exit !ok }'
