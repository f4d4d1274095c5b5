#!/bin/bash
# A limit of 100kW has a ramp of 120kW/min. The roots are paused for 25 s, and a `limit remove` is waiting when they go on. This is tried up to three times, as it is a race.
# Right (L19): the ceiling "rises as gently after its end or its removal", so 2 s after the removal the settings are within a few seconds' worth of 100kW.
# Wrong: the rise is dated from the last time in the log, which is from before the pause, so the ceiling jumps by 50kW. CONTROL=1 removes the limit 2 s after the pause.
export CAP=190kW
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
up; all=("${PIDS[@]:0:3}")
for _ in 1 2 3; do
	wl limit add dr 100kW --ramp 120kW/min >/dev/null 2>&1 || exit 2
	kill -STOP "${all[@]}"; sleep 24
	{ [[ -z ${CONTROL:-} ]] || sleep 3; wl limit remove dr; } & removal=$!
	sleep 1; kill -CONT "${all[@]}"; wait $removal || exit 2
	sleep 2; s=$(sum); echo "2 s after the removal the settings are $s W"; wl status | grep -E '^(ceiling|limit)'
	((s < 115000)) || exit 1
	wl limit remove dr >/dev/null || exit 2
done
