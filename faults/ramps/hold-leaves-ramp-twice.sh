#!/bin/bash
# Under a ramp, half of 64 nodes with `reclaim_after: never` hang, and no manager runs for 7 s. The others climb from their floors through a second takeover and an election.
# Right: the sum goes on climbing at the rate when the hung nodes return. Wrong: it falls from 98kW to 80. CONTROL=1 has no second takeover.
. "$(dirname "$0")/../lib/lib.sh"
manager() { bg manager "$WL" manager --id 1 --listen "$NET.10:0"; }
CAP=160kW; roots --reclaim-after never; manager; agent 'n[01-32]' a; agent 'n[33-64]' b; sleep 4
wl ramp set 60kW/min >/dev/null 2>&1 || exit 2; sleep 3
kill -STOP "$PID_agenta"; stop manager; sleep 7; manager; sleep 12
[ -n "${CONTROL:-}" ] || { stop manager; stop "root$(leader)"; manager; }
sleep 8; before=$(sum); ((before > 90000)) || exit 2
kill -CONT "$PID_agenta"; sleep 3; after=$(sum)
echo "the settings were $before W, and $after W 3 s after the return"; ((after >= before && after - before <= 10000))
