#!/bin/bash
# 64 sound `bmc` nodes are under `ramp set` while the cap moves, so most have a write on its way. Their agent is paused for 1.6 s, which costs no lease.
# Soon after it resumes, `status` warns that devices "do not follow what was granted". This is paused-agent-named again, under a stream of grants.
# Right (C26): only devices that depart are named. CONTROL=1 leaves the pauses out.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
printf '0,3100\n0.7,1300\n1.3,3000\n3,2000\n4,3100\n' >"$D/trace"
CAP=150kW roots --device bmc; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
bg steady "$WL" node --name 'n[01-32]' --listen "$NET.20:0"; bg swinging "$WL" node --name 'n[33-64]' --listen "$NET.21:0" --trace "$D/trace"; sleep 5
wl ramp set 100kW/min >/dev/null || exit 2
for round in {1..12}; do
	wl cap set $((150 - round % 3 * 12))kW --no-wait >/dev/null || exit 2; sleep "0.$((round % 6))"
	# shellcheck disable=SC2154
	[ -n "${CONTROL:-}" ] || kill -STOP "$PID_steady" "$PID_swinging"
	sleep "${PAUSE:-1.6}"; kill -CONT "$PID_steady" "$PID_swinging"
	for _ in {1..14}; do wl status | grep 'do not follow' && { echo "in round $round"; exit 1; }; sleep 0.1; done
done
exit 0
