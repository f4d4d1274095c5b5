#!/bin/bash
# Under a ramp, half of 64 nodes with `reclaim_after: never`, as real ones have, hang for 7 s and fall to their floors. Then they wake, up to three times.
# Right (C25: outages do not move the draw faster than a ramp): the halves share what the ramp allows, so no healthy node goes far under that share. CONTROL=1 has no hold.
# Wrong: the healthy half is cut to its floors for a moment, and the sum then jumps back by many seconds' worth of the ramp.
# shellcheck source=/dev/null disable=SC2034,SC2154
source "$(dirname "$0")/../lib/lib.sh"
hold=never; [ -z "${CONTROL:-}" ] || hold=0s
half() { bg half "$WL" node --name 'n[01-32]' --listen "$NET.21:7401" --demand 2.5kW; }
CAP=160kW; roots --reclaim-after $hold --device "${DEVICE:-inband}"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; half; agent 'n[33-64]'
for _ in 1 2 3; do
	sleep 5; wl ramp set 120kW/min >/dev/null 2>&1 || exit 2; sleep 2; (($(sum) > 155000)) || exit 2
	kill -STOP "$PID_half"; sleep 7; kill -CONT "$PID_half"
	least=$(for ((end = SECONDS + 5; SECONDS < end; )); do wl device show 'n[33-64]' --json; done | jq -s 'map(map(.setting_w) | add) | min')
	echo "the healthy nodes, whose share is 59200 W, had as little as $least W"; ((least > 52000)) || exit 1
	wl ramp off >/dev/null || exit 2
done
