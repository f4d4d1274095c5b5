#!/bin/bash
# All usage is asked for with `--since 0001-01-01`, the lowest date of Python, Go and .NET.
# Right: the report begins on that day, or the date is refused. CONTROL=1 asks for the day after.
# Wrong: the date is taken for none, so only this month's jobs are summed.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
up; day=0001-01-01; [ -z "${CONTROL:-}" ] || day=0001-01-02
wl usage >/dev/null || exit 2
report=$(wl usage --since $day --json) || exit 0
echo "$report"; [[ $(jq -r .since <<<"$report") == "$day" ]]
