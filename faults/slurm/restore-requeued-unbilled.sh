#!/bin/bash
# Job A runs during a backup, is suspended and resumed on the same nodes, and runs on through a restore. The lost roots' jobs.db is put back, as past.md says.
# The restore revives A's first run, and all that A draws from then on is counted under that run's key. At its end that record
# competes with the true one of the first run, and one of the two is dropped. `job show` ends A at the restore, and `usage` shows no gap.
# Right: the energy after the restore is billed, or shown as unmeasured. CONTROL=1 leaves out the suspension.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; cd "$D" || exit 2
start() { wl job start A 'n[01-04]' --account ana; }
{ start; began=$SECONDS; sleep 5; wl backup b; sleep 30; [ -n "$CONTROL" ] || { wl job end A; start; }; sleep 35; } >/dev/null
for n in 1 2 3; do stop root$n; done; restoring=()
for n in 1 2 3; do mv "data-$n" "lost-$n"; mkdir "data-$n"; cp "lost-$n/jobs.db" "data-$n"; wl restore --live b --id $n --data "data-$n" --cap 190kW --exit 2>/dev/null & restoring+=($!); done
wait "${restoring[@]}"; for n in 1 2 3; do root $n; done
confirm; start; sleep 30; try job show A; wl job end A; ran=$((SECONDS - began)); sleep 7; try job show A; try usage
wl usage --json | python3 -c 'import json, sys; had = json.load(sys.stdin)["rows"][0]["node_s"] / 4; ran = int(sys.argv[1])
print(f"A ran for {ran} s, and usage has {had:.0f} s, gaps included"); sys.exit(abs(had - ran) > 8)' $ran
