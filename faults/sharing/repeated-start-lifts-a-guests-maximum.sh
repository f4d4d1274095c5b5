#!/bin/bash
# A high job runs, and a low one with a maximum of 1.8kW joins its nodes. The high job's start is then repeated unchanged, as past.md advises after a restore.
# Right (slurm.md: a shared node "keeps to their lowest maximum"): nothing changes, as the dry run says. CONTROL=1 leaves the repeat out.
# Wrong: the high job now passes for the later one, so the maximum is lifted, and the draw is 22kW over the preview.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
up; start=(job start host 'n[01-32]' --priority high)
wl "${start[@]}" && wl job start guest 'n[01-32]' --priority low --max 1.8kW || exit 2
sleep 3; said=$(wl "${start[@]}" --dry-run --json | jq .preview.draw_after_w)
[ -n "${CONTROL:-}" ] || wl "${start[@]}" || exit 2
sleep 4; drawn=$(wl status --json | jq .draw_w)
echo "previewed $said W, and drew $drawn W"; ((drawn - said < 2000 && drawn < 140000))
