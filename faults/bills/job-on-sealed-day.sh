#!/bin/bash
# After 36 days of jobs, all roots' wall clocks fall back by 60 days, to before the days that have only totals. A job runs, and the clocks are put right.
# Its record was dropped, as one that those totals might have already. Right (J10): `usage` has it. CONTROL=1 leaves the clocks right.
. "$(dirname "$0")/../lib/lib.sh"
root() { local n=$1; shift; bg "root$n" python3 "$(dirname "$0")/../lib/skew.py" 0 "$WL" root --id "$n" --data "$D/data-$n" "$@"; }
day() { python3 - $(($1 * 86400)) $(pgrep -P "$PID_root1,$PID_root2,$PID_root3") <<'X'
import struct, sys
for pid in sys.argv[2:]: # the shift that skew.py left in this child
    end = int(next(l for l in open(f'/proc/{pid}/maps') if '[vdso]' in l).split()[0].split('-')[1], 16)
    with open(f'/proc/{pid}/mem', 'r+b', 0) as mem: mem.seek(end - 18); mem.write(struct.pack('<i', int(sys.argv[1])))
X
sleep 0.7; }
job() { { wl job start "$1" 'n[01-16]' --account "$2" --no-wait && sleep "$3" && wl job end "$1" --no-wait; } >/dev/null || exit 2; }
up
for d in {1..37}; do day $d; job $d rest 0; done; sleep 5
[ -n "$CONTROL" ] || day -23
job lost physics 3; sleep 5; day 37; sleep 4
try usage --since 100d; wl usage --since 100d --csv | grep -q '^physics,1,'
