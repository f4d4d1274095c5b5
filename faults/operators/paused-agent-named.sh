#!/bin/bash
# An agent of 64 sound `bmc` nodes is paused for 2.2 s just as a cut is on its way to its devices, and resumed. No lease runs out, and no device disobeys.
# `status` then warns that the devices "do not follow what was granted ... look for another program that sets their limits".
# Right (C26, and the fix of false-departing): only devices that depart are named. CONTROL=1 leaves the pause out.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
up --device bmc; sleep 4
for round in 1 2 3 4; do
	wl cap set $((160 - 15 * round))kW --no-wait >/dev/null || exit 2; sleep 0.2
	# shellcheck disable=SC2154
	[ -n "${CONTROL:-}" ] || kill -STOP "$PID_agent"
	sleep "${PAUSE:-2.2}"; kill -CONT "$PID_agent"
	for _ in {1..20}; do wl status >"$D/status"; grep -q 'do not follow' "$D/status" && { cat "$D/status"; exit 1; }; sleep 0.1; done; sleep 2
done
