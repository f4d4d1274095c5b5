#!/bin/bash
# A job runs on 8 nodes at 2.5kW for 70 s. All keys are then changed by security.md: backup, stop everything in order, move the data aside, restore.
# The job goes on, and ends. No fault occurs, and nothing is down for more than a few seconds.
# Right: only the time that its agent was down is a gap; past.md allows 30 s for a power cut of everything.
# The manual of 8c6eea0 moved each jobs.db aside with the rest, and all that the job had drawn became a gap. This script follows the step of deploying.md that keeps it.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; cd "$D" || exit 2
wl job start 1 'n[01-08]' --account ana >/dev/null || exit 2; sleep 70; try job show 1; wl backup b || exit 2
wl init new --roots "$NET.1,$NET.2,$NET.3" --nodes "$NODES" --cap 190kW --min 1W >/dev/null || exit 2
hash=$(grep ^admin_token_sha256 new/cluster.yaml); sed "s/^admin_token_sha256.*/$hash/" c/cluster.yaml >new/cluster.yaml
halt; mv c old; mv new c; restoring=()
for n in 1 2 3; do mv "data-$n" "lost-$n"; done
for n in 1 2 3; do mkdir -m 700 "data-$n"; cp -p "lost-$n/jobs.db" "data-$n"; done
for n in 1 2 3; do wl restore --live b --id $n --data "data-$n" --new-tokens --cap 190kW --exit >/dev/null 2>&1 & restoring+=($!); done
for pid in "${restoring[@]}"; do wait "$pid" || exit 2; done
for n in 1 2 3; do root $n; done; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent "$NODES"
confirm; sleep 20; wl job end 1 >/dev/null; sleep 3; try job show 1
wl job show 1 --json | python3 -c 'import json, sys; sys.exit(json.load(sys.stdin)["gap_s"] > 35)'
