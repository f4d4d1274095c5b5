#!/bin/bash
# `node set n64 --max 2kW` waits for a paused agent. A later `node set n64 --min 1.3kW` leaves that maximum as it is, but the first command says "replaced before it took effect"
# and exits 7, and so does the history. The maximum then takes effect. Right: enforced. CONTROL=1 leaves the second change out.
. "$(dirname "$0")/../lib/lib.sh"
roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-63]'; agent n64 2; sleep 3
kill -STOP "$PID_agent2"
wl node set n64 --max 2kW & first=$!
sleep 1; [ -z "${CONTROL:-}" ] && wl node set n64 --min 1.3kW --no-wait
kill -CONT "$PID_agent2"; wait $first; code=$?; sleep 2
wl node list n64; wl history --limit 2
[ $code = 0 ]
