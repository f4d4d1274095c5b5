#!/bin/bash
# The manual's TIME `+1h` is an hour from now. A search ends at `--until +1h`, while a job runs.
# Right: the job is found, or the time is refused. Wrong: `+1h` is read as an hour ago, so the answer is "no job fits", with exit 0. CONTROL=1 writes that time as a date.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
up; wl job start 7 "$NODES" --user ana >/dev/null || exit 2
until=+1h; [ "$CONTROL" ] && until=$(date -d '+1 hour' -Iseconds)
found=$(wl job list --since 12h --until "$until" --json); code=$?; echo "$found [exit $code]"
[ $code = 2 ] || [ "$(jq '.runs | length' <<<"$found")" = 1 ]
