#!/bin/bash
# A high and a low job share 32 nodes. An operator previews a maximum of 1.8kW for the low one, and then sets it.
# Right (slurm.md: a shared node "keeps to their lowest maximum"): the preview gives the draw that follows, to 2kW. CONTROL=1 gives the maximum to the high job.
# Wrong: it says that nobody would lose power, and the high job then loses 22kW.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
up; job=guest; [ -z "${CONTROL:-}" ] || job=host
wl job start host 'n[01-32]' --priority high && wl job start guest 'n[01-32]' --priority low || exit 2
sleep 3; wl job set $job --max 1.8kW --dry-run
said=$(wl job set $job --max 1.8kW --dry-run --json | jq .preview.draw_after_w)
wl job set $job --max 1.8kW || exit 2
sleep 4; drawn=$(wl status --json | jq .draw_w)
echo "previewed $said W, and drew $drawn W"; ((said - drawn < 2000 && drawn - said < 2000))
