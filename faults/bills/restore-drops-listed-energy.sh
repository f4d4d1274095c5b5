#!/bin/bash
# A job is listed twice, 14 s apart. The roots crash 5 s later, and it ends in the outage. Each jobs.db is kept, and nothing ever dates that end.
# Right: it keeps its energy up to the second list. Wrong: only up to the first. CONTROL=1 stops the roots cleanly.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/restorelib.sh"; . "$(dirname "$0")/../lib/queuelib.sh"
up; wl backup "$D/b" || exit 2; hook prolog 1 'n[01-08]' ana physics batch; queue '1 n[01-08] ana physics batch'
sleep 2; wl slurm reconcile || exit 2; sleep 14; wl slurm reconcile || exit 2; sleep 5
if [ "$CONTROL" ]; then restore_all TERM; else restore_all KILL; fi
sleep 5; queue; wl slurm reconcile || exit 2; sleep 5; try job show 1
wl job show 1 --json | jq -e '.measured_s > 12'
