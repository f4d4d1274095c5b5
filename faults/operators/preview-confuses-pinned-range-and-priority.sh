#!/bin/bash
# An operator has pinned one job's priority, and another's maximum. Each job's start is repeated with a dry run first: the first with a maximum, and the second with none.
# Right: each preview gives the draw that follows, to 2kW. CONTROL=1 pins nothing.
# Wrong: the first says that nobody would lose, and the job loses 22kW. The second promises 22kW that the job does not get.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
up; wrong=0
wl job start a 'n[01-32]' && wl job start b 'n[33-64]' || exit 2
[ -n "${CONTROL:-}" ] || { wl job priority a high && sleep 2 && wl job set b --max 1.8kW; } || exit 2
compare() {
	sleep 3; said=$(wl "$@" --dry-run --json | jq .preview.draw_after_w)
	wl "$@" || exit 2
	sleep 4; drawn=$(wl status --json | jq .draw_w)
	echo "$*: previewed $said W, and drew $drawn W"; ((said - drawn < 2000 && drawn - said < 2000)) || wrong=1
}
compare job start a 'n[01-32]' --max 1.8kW
compare job start b 'n[33-64]'
exit $wrong
