#!/usr/bin/env bash
# A job with 4 GPUs of a node starts after a backup and ends. The roots are then restored, and keep jobs.db. Two later jobs with 1 GPU each must pay half of the node.
# The bug: the ended job kept its share, so later jobs paid too little, with no gap. WAIT is the time from its end to the crash.
source "$(dirname "$0")/../lib/lib.sh"; source "$(dirname "$0")/../lib/restorelib.sh"
start() { wl job start "$1" n01 --gpus "$2" --no-wait &>/dev/null || unfit "$1 did not start"; }
up; wl floor set n01 2.6kW >/dev/null || unfit "no floor" # so that it draws 2.5kW throughout
start old 1; wl backup "$D/b" >/dev/null || unfit "no backup"
start gone 4; sleep 5; wl job end gone --no-wait >/dev/null; sleep "${WAIT:-1.7}"
restore_all KILL; start old 1; sleep 3; wl job end old --no-wait >/dev/null; sleep 2
start a 1; start b 1; sleep 6; for j in a b; do wl job end $j --no-wait >/dev/null; done; sleep 4
wl job show a --json | tee "$D/a" | jq -c '{energy_j, measured_s, gap_s, shared_s}'
# It rightly pays for the whole node until b has started.
[ "$(jq '.gap_s < 1 and .shared_s > 5 and ((.energy_j - 2500 * (.measured_s - .shared_s)) / .shared_s - 1250 | fabs) < 100' "$D/a")" = true ]
