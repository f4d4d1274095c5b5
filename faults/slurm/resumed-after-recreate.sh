#!/bin/bash
# resumed-by-hand, on a cluster that was created again (`--create --accept-loss`) a moment before. All clocks are right.
# Right: the job's 16 nodes are billed for about 19 s, or what is missing shows as a gap. Wrong: the 15 s are in no record. CONTROL=1 restores a backup instead.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/queuelib.sh"
CAP=190kW; up; wl backup "$D/b" >/dev/null || exit 2
how=(root --create --accept-loss); [ -z "$CONTROL" ] || how=(restore --live "$D/b")
for n in 1 2 3; do stop "root$n"; rm -r "$D/data-$n"; done
for n in 1 2 3; do bg "root$n" "$WL" "${how[@]}" --id "$n" --data "$D/data-$n" --cap 190kW; done
confirm; sleep 22; job='31 n[01-16] bob filler batch'
queue "$job"; hook prolog $job; sleep 4
queue "$job SUSPENDED"; wl slurm reconcile; sleep 2
queue "$job"; sleep 15
queue; hook epilog $job; wl slurm reconcile; sleep 7; try job show 31
had=$(billed filler node_s); echo "$had node-seconds are billed or shown as a gap"; [ "$had" -ge 270 ]
