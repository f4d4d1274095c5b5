#!/bin/bash
# Under a ramp of 2kW a second, half of 64 nodes with `reclaim_after: never` hang for 7 s, and the sum falls to 118kW. The manager is restarted just as they wake, up to six times.
# Right (C25): the sum rises from there at the rate. CONTROL=1 leaves the manager running.
# Wrong, about one time in five: for a moment all nodes have their full 160kW.
# shellcheck source=/dev/null disable=SC2034,SC2154
source "$(dirname "$0")/../lib/lib.sh"
manager() { bg manager "$WL" manager --id 1 --listen "$NET.10:0"; }
CAP=160kW; roots --reclaim-after never --device inband; manager; agent 'n[01-32]' half; agent 'n[33-64]'
for delay in ${DELAYS:-0.1 0.1 0.1 0.1 0.1 0.1}; do
	sleep 4; wl ramp set 120kW/min >/dev/null 2>&1 || exit 2; sleep 2; (($(sum) > 155000)) || exit 2
	kill -STOP "$PID_agenthalf"; sleep 7; kill -CONT "$PID_agenthalf"; sleep "$delay"
	[ -n "${CONTROL:-}" ] || { stop manager; manager; }
	most=$(for ((end = SECONDS + 3; SECONDS < end; )); do wl device show --json; sleep 0.02; done | jq -s 'map(map(.setting_w) | add) | max')
	echo "the settings rose from 118400 W to $most W within 3 s"; ((most < 140000)) || exit 1
	wl ramp off >/dev/null || exit 2
done
