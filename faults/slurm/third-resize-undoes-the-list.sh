#!/bin/bash
# A job of 4,000 nodes loses two, one after the other, and then gives back half. A reconciliation follows at once, and the job runs on for 14 s. sacct has all four rows.
# Right: it pays for its nodes to within 2 s for the resize. CONTROL=1 loses only one node first.
# Wrong: the third resize is not sent, and the second's nodes are dated as lasting to the end. That replaces even what the list had booked.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/queuelib.sh"
export ROWS=$D/rows; : >"$ROWS"
printf '#!/bin/sh\necho "DBD Agent queue size: 0"\n' >"$D/bin/sdiag"
cat >"$D/bin/sacct" <<'PY'
#!/usr/bin/env python3
import calendar, os, sys, time
since = next(calendar.timegm(time.strptime(a, "--starttime=%Y-%m-%dT%H:%M:%S")) for a in sys.argv if a.startswith("--starttime"))
date = lambda second: os.environ["SLURM_TIME_FORMAT"] % second if second else "Unknown"
rows = [[int(word) for word in line.split()] for line in open(os.environ["ROWS"])]
for (submit, size), (end, then) in zip(rows, rows[1:] + [(0, 0)]):
    if size and (not end or end >= since):
        state = "RESIZING" if then else "COMPLETED" if end else "RUNNING"
        print(date(submit), 1, 1, state, date(rows[0][0]), date(end), (end or int(time.time())) - rows[0][0], "00:00:00", f"n[0001-{size}]", "batch|normal|ana|physics|job", sep="|")
PY
NODES='n[0001-4000]' CAP=10MW; roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[3001-3064]'; sleep 3; wl slurm reconcile || exit 2
size() { echo "$(date +%s) $1" >>"$ROWS"; if (($1)); then queue "1 n[0001-$1] ana physics batch"; else queue; fi; }
size 4000; hook prolog 1 'n[0001-4000]' ana physics batch
sleep 3; size 3999; sleep 3; [ "$CONTROL" ] || size 3998
sleep 3; size 2000; sleep 1; wl slurm reconcile || exit 2
sleep 14; size 0; hook epilog 1 'n[0001-2000]' ana physics batch
for _ in 1 2 3; do sleep 8; wl slurm reconcile || exit 2; done; sleep 4; try job show 1
had=$(awk '{ sum += ($1 - at) * size; at = $1; size = $2 } END { print sum }' "$ROWS") pays=$(billed physics node_s)
echo "it had $had node-seconds, and pays for $pays; the 64 nodes that answer drew about 1440000 J while it had them, and it pays $(billed physics energy_j)"
((pays < had + 8000 && pays > had - 8000))
