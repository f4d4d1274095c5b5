#!/bin/bash
# The roots' clocks are set so that a month ends while a job of 16 nodes runs at 2.5kW each, and the job goes on.
# Right: that month's usage has the job's energy up to midnight, and the next month's has the rest once it ends. Wrong: the first month has none of it.
# shellcheck source=/dev/null disable=SC2154 # bg sets the ids
. "$(dirname "$0")/../lib/lib.sh"
this=$(date -u +%Y-%m) next=$(date -u -d "$(date -u +%Y-%m-01) +1 month" +%Y-%m); midnight=$((EPOCHSECONDS + 25)); ahead=$(($(date -u -d "$next-01" +%s) - midnight))
root() { local n=$1; shift; bg "root$n" python3 "$(dirname "$0")/../lib/skew.py" "0,$ahead" "$WL" root --id "$n" --data "$D/data-$n" "$@"; }
up; kill -USR1 "$PID_root1" "$PID_root2" "$PID_root3"; sleep 2; wl job start service 'n[01-16]' --account web --no-wait >/dev/null || unfit "no job"
began=$EPOCHREALTIME; ((EPOCHSECONDS < midnight - 8)) || unfit "the month is nearly over"
has() { wl usage --since "$1-01" --until "$(date -u -d "$1-01 +1 month -1 day" +%F)" --json | jq -e "[.rows[] | select(.name == \"web\") | .energy_j / 40000 - ($2) | fabs < 1] | any" >/dev/null; }
within 35 has "$this" "$midnight - $began" || { try job show service; exit 1; }
sleep 5; wl job end service --no-wait >/dev/null || unfit "no end"; ended=$EPOCHREALTIME
within 10 has "$next" "$ended - $midnight" && has "$this" "$midnight - $began"; right=$?
try job show service; exit $right
