#!/bin/bash
# Both of Slurm's controllers run the reconcile timer, as docs/slurm.md says. One has read squeue, and is slow to finish. Job 7 is suspended,
# and the other one's reconciliation ends its run. The first then sends its older list, from which it has left out the owners that the roots
# had, and that starts job 7 again with no user or account. The next reconciliation ends that run, which is billed to nobody's account.
# Right: the older list does not undo the newer, or at least every run has its account. CONTROL=1 runs them one after the other.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/queuelib.sh"
up; queue '7 n[01-32] ana physics batch'; hook prolog 7 'n[01-32]' ana physics batch; wl slurm reconcile; sleep 2
mkdir "$D/slow"; printf '#!/bin/sh\n"%s/bin/squeue" "$@"; sleep 1\n' "$D" >"$D/slow/squeue"; chmod +x "$D/slow/squeue"
PATH=$D/slow:$PATH wl slurm reconcile & first=$!
[ "$CONTROL" ] && wait $first; sleep 0.5
queue '7 n[01-32] ana physics batch SUSPENDED'; wl slurm reconcile; wait $first
try job list; sleep 5; wl slurm reconcile; sleep 2
try job show 7; wl usage --csv | tee "$D/usage"; (($(wc -l <"$D/usage") == 2)) && grep -q ^physics "$D/usage"
