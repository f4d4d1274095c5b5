#!/bin/bash
# A job starts and a backup is taken. The roots' clocks, which were an hour slow, are then put right, and the backup is restored. Each jobs.db is kept.
# Right: the step does not show in the job's length. Wrong: it is billed an hour too much. CONTROL=1 has no step.
source "$(dirname "$0")/../lib/lib.sh"; source "$(dirname "$0")/../lib/restorelib.sh"
wl init "$D/c" --nodes "$NODES" --cap 200kW --roots "$NET.1,$NET.2,$NET.3" >/dev/null
for n in 1 2 3; do bg "root$n" python3 "$(dirname "$0")/../lib/skew.py" "$([ -n "$CONTROL" ] && echo 0 || echo "${BY:--3600}"),0" "$WL" root --create $(first_cap) --id $n --data "$D/data-$n"; done
wl token whoami --timeout 30s >/dev/null || exit 2; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent "$NODES"; sleep 4
wl job start 1 'n[01-16]' --account ana >/dev/null || exit 2; began=$SECONDS; sleep 5; wl backup "$D/b" >/dev/null || exit 2; sleep 2
kill -USR1 "$PID_root1" "$PID_root2" "$PID_root3"; sleep 8
restore_all TERM; sleep 10; wl job start 1 'n[01-16]' --account ana --no-wait >/dev/null; sleep 2; wl job end 1 --no-wait >/dev/null || exit 2; ran=$((SECONDS - began))
sleep 5; try job show 1; wl usage --json 2>/dev/null | python3 -c 'import json, sys
row, ran = json.load(sys.stdin)["rows"][0], int(sys.argv[1]); billed = row["node_s"] / 16
print(f"it ran for {ran} s, and is billed {billed:.0f} s"); sys.exit(abs(billed - ran) > 4)' "$ran"
