#!/bin/bash
# Slurm 25.11 lists a job that waits after an expedited requeue as EXPEDITING, which the reconciliation does not know. This uses a stand-in, written from its source.
# A job runs for 5 s and is requeued so, and that notice is lost.
# Right: it is billed about 5 s, by its new submission. f1db4f7 bills it until the list, 20 s. CONTROL=1 lists it as PENDING.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/queuelib.sh"
sed -i 's/"A N u a P T"/"A N u a P T V"/; s/^    if (states/    v["N"] = v["N"].strip("-")\n&/' "$D/bin/squeue" # a time of submission, and - for no nodes
CAP=190kW; up; hook prolog 1 n01 ana train batch || exit 2; queue '1 n01 ana train batch'; sleep 4; wl slurm reconcile || exit 2; sleep 1; at=$(date +%s); sleep 15
queue "1 - ana train batch $([ "$CONTROL" ] && echo PENDING || echo EXPEDITING) $at"; wl slurm reconcile; sleep 3; try usage --csv
(($(billed train node_s) < 12))
