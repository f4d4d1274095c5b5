#!/bin/bash
# A job starts after a backup, and ends just before the roots are stopped for a restore. Every root keeps its jobs.db, as deploying.md says.
# Right: the job has a record, with its time.
# Its copy as a running job was dropped at its end, a second before its record was saved, so the job vanished.
. "$(dirname "$0")/../lib/lib.sh"
up; cd "$D" || exit 2; wl backup b >/dev/null && wl job start 1 'n[01-08]' --account ana >/dev/null || exit 2; sleep 40
kill -STOP "$PID_agent"; wl job end 1 --no-wait >/dev/null || exit 2; sleep 0.5 # the record waits 3 s for silent nodes
kill "$PID_root1" "$PID_root2" "$PID_root3"; wait "$PID_root1" "$PID_root2" "$PID_root3"; kill -CONT "$PID_agent"; restoring=()
for n in 1 2 3; do mv "data-$n" "lost-$n"; mkdir -m 700 "data-$n"; cp -p "lost-$n/jobs.db" "data-$n"; done
for n in 1 2 3; do wl restore --live b --id $n --data "data-$n" --cap 200kW --exit &>/dev/null & restoring+=($!); done
wait "${restoring[@]}"; for n in 1 2 3; do root $n; done; confirm; sleep 10; try job show 1; try usage
wl usage --json | python3 -c 'import json, sys; sys.exit(not 310 < sum(r["node_s"] for r in json.load(sys.stdin)["rows"]) < 360)'
