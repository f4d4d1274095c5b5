#!/bin/bash
# A training job has 7 GPUs on each of four nodes, and a newer small job has the eighth. An operator previews a maximum for the small job, and then a lower cap.
# Right: --dry-run shows "who would lose how much" (its --help). Both changes take most of the training job's headroom, so both previews name it.
# Wrong: a preview counts each node for one job only, the newest of the highest priority. A job whose nodes all have a newer one is never named.
# CONTROL=1 gives the training job a high priority.
NODES='n[01-04]'; . "$(dirname "$0")/../lib/lib.sh"
priority=normal; [ -z "$CONTROL" ] || priority=high
up; { wl job start train "$NODES" --gpus 7 --priority $priority && wl job start small "$NODES" --gpus 1; } >/dev/null 2>&1 || unfit "the jobs did not start"
draws() { [ "$(wl job list --json | jq ".jobs[] | select(.id == \"train\") | .draw_w $1")" = true ]; }
within 20 draws '> 9500' || unfit "the training job does not get its power"
try job set small --max 1.5kW --dry-run | tee "$D/maximum"; try cap set 6kW --dry-run | tee "$D/cap"
{ wl job set small --max 1.5kW >/dev/null && within 20 draws '<= 6100'; } || unfit "the maximum does not slow the training job"
grep -qw train "$D/maximum" && grep -qw train "$D/cap"
