#!/bin/bash
# The machine draws for 20 s after a backup. The roots are stopped and restored as deploying.md says, and only root 3 keeps its jobs.db.
# Right: the machine's energy is no less than before, whichever root leads.
# Only the log had the present hour, so a restore lost up to an hour of the draw, though it kept that hour's jobs.
. "$(dirname "$0")/../lib/lib.sh"
joules() { wl power --csv --step 1m --timeout 30s 2>/dev/null | awk -F, 'NR > 1 { sum += $7 } END { printf "%d\n", sum }'; }
up; cd "$D" || exit 2; wl backup b >/dev/null || exit 2; sleep 20; before=$(joules); ((before > 0)) || exit 2; sleep 1
for n in 1 2 3; do stop root$n; mv "data-$n" "lost-$n"; done; mkdir -m 700 data-3; cp -p lost-3/jobs.db data-3; restoring=()
for n in 1 2 3; do wl restore --live b --id $n --data "data-$n" --cap 200kW --exit &>/dev/null & restoring+=($!); done
wait "${restoring[@]}"; for n in 1 2 3; do root $n; done; confirm; first=$(joules); sleep 4
stop "root$(leader)"; second=$(joules); echo "$before J before the restore, $first J after it, and $second J under another leader"
((first >= before && second >= before))
