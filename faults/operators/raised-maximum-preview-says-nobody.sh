#!/bin/bash
# A high job's nodes are held at 1.6 kW by `node set --max`, and a low job has the watts that they leave. An operator previews lifting that maximum.
# Right: the preview names the low job, which then loses a third of its power. Wrong: "no job would lose or gain power".
# CONTROL=1 holds and frees the same nodes by `job set --max`.
export NODES='n[001-128]' CAP=265kW
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
up; { wl job start top 'n[001-064]' --priority high && wl job start spare 'n[065-128]' --priority low; } >/dev/null || exit 2
change=(node set 'n[001-064]'); [ "$CONTROL" ] && change=(job set top)
draw() { wl job list --json | jq -e '.jobs[] | select(.id == "spare") | .draw_w'; }
wl "${change[@]}" --max 1.6kW >/dev/null || exit 2
sleep 10; before=$(draw) || exit 2
preview=$(wl "${change[@]}" --max 3.1kW --dry-run 2>&1) || exit 2
wl "${change[@]}" --max 3.1kW >/dev/null || exit 2
sleep 10; after=$(draw); echo "$preview"; echo "the low job went from $before W to $after W"
((after < before * 8 / 10)) || exit 2
! grep -q 'no job would lose' <<<"$preview"
