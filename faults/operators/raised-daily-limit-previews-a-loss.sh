#!/bin/bash
# A limit of 100kW holds from 18:00 to 21:00 of each day. An operator previews raising it, shortening its hours, and adding a higher one for the same hours.
# Right: none of these takes power at any time, so no preview shows a loss. CONTROL=1 has the limits hold only tomorrow.
# Wrong: each looks at 21:00, when the limit has just ended, says that it would hold then, and lists jobs that would lose.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
export TZ=UTC; up; wrong=0
hours=(--daily 18:00-21:00); [ -z "${CONTROL:-}" ] || hours=(--from 'tomorrow 18:00' --until 21:00)
wl limit add peak 100kW "${hours[@]}" || exit 2
sleep 2
preview() { wl limit "$@" --dry-run; wl limit "$@" --dry-run --json | jq -e '.preview | .draw_after_w >= .draw_before_w' || wrong=1; }
preview set peak 130kW
preview set peak --until 20:00
preview add other 130kW "${hours[@]}"
exit $wrong
