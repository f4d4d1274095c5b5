#!/bin/bash
# Under `ramp set 60kW/min`, half of 64 nodes with `reclaim_after: never` hang, and no manager runs for 7 s. The others climb from their floors, until a leader is elected that
# counts the held watts against the ramp: they fell back, and jumped when the hung nodes returned. Right: they go on climbing at the rate. CONTROL=1 has no election.
. "$(dirname "$0")/../lib/lib.sh"
manager() { bg manager "$WL" manager --id 1 --listen "$NET.10:0"; }
CAP=160kW; roots --reclaim-after never; manager; agent 'n[01-32]' a; agent 'n[33-64]' b; sleep 4
wl ramp set 60kW/min >/dev/null 2>&1 || exit 2; sleep 3
kill -STOP "$PID_agenta"; stop manager; sleep 7; manager; sleep 8; first=$(sum); ((first > 80000)) || exit 2
[ -n "${CONTROL:-}" ] || stop "root$(leader)"
sleep 5; second=$(sum); kill -CONT "$PID_agenta"; sleep 3; third=$(sum)
echo "the settings were $first W, $second W 5 s after the election, and $third W 3 s after the return"
((second > first && second - first <= 12000 && third - second <= 10000))
