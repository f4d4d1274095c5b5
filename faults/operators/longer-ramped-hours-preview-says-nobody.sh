#!/bin/bash
# A limit of 100kW holds from 18:00 to 21:00 of each day, and is left at 10kW/min. An operator previews lengthening it until 23:00.
# Right: the preview shows the loss of 60kW in those hours, as it does for a limit that does not repeat. CONTROL=1 gives it no ramp.
# Wrong: it looks at 21:00:01, when the old ramp has hardly risen, and says that no job would lose.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
export TZ=UTC; up
ramp=(--ramp 10kW/min); [ -z "${CONTROL:-}" ] || ramp=()
wl limit add peak 100kW --daily 18:00-21:00 --from tomorrow "${ramp[@]}" || exit 2
sleep 2; wl limit set peak --until 23:00 --dry-run
wl limit set peak --until 23:00 --dry-run --json | jq -e '.preview | .draw_before_w - .draw_after_w > 50000'
