#!/bin/bash
# A stand-in for a Slurm with no database. A job was requeued 31 hours ago, and has run for 30. It is listed and measured for 30 s more, and ends. Its notice arrives.
# The agents then restart, which stands for their forgetting readings that are hours old.
# Right: the next reconciliation leaves its bill as it is. CONTROL=1 has it requeued 21 hours ago, and run for 20.
# Wrong: the list says that the requeue was 24 hours ago, the most that it can, and the roots cut the run there. Its end is then put back, but the energy of its last day is gone.
# shellcheck source=/dev/null
for lib in lib queuelib; do source "$(dirname "$0")/../lib/$lib.sh"; done
cat >"$D/bin/squeue" <<'PY'
#!/usr/bin/env python3
import os, re, sys, time
state, start, end = open(os.environ["QUEUE"]).read().split()
used = min(int(time.time()), int(end)) - int(start)
v = dict(A="1", F="1", i="1", T=state, Q="1", P="batch", N="n[01-04]", u="ana", a="physics", q="normal", j="job", S=start, e=end, V=str(int(start) - 3600))
v["M"] = f"{used // 86400}-" + time.strftime("%T", time.gmtime(used))
if "RestartCnt" in sys.argv[-1]: print("1 1 4 None ")
elif "SQUEUE_FORMAT" in os.environ: print(re.sub(r"%(\w)", lambda m: v.get(m[1], "N/A"), os.environ["SQUEUE_FORMAT"]))
PY
echo 'echo "AccountingStorageType = accounting_storage/none"' >>"$D/bin/scontrol"
up; hours=30; [ -z "${CONTROL:-}" ] || hours=20; start=$((EPOCHSECONDS - hours * 3600))
queue "RUNNING $start $((EPOCHSECONDS + 3600))"
for _ in 1 2 3; do wl slurm reconcile || exit 2; sleep 10; done
queue "COMPLETED $start $EPOCHSECONDS"; hook epilog 1 'n[01-04]' ana physics batch; sleep 5
energy() { wl usage --json | jq '.rows[0].energy_j // 0'; }
try job list --since 48h; before=$(energy); ((before > 200000)) || exit 2
stop agent; agent "$NODES"; sleep 3
for _ in 1 2; do wl slurm reconcile || exit 2; sleep 5; done
try job list --since 48h; after=$(energy); echo "it was billed $before J, and now $after"
((after >= before))
