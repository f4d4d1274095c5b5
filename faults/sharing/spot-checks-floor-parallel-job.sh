#!/bin/bash
# No fault, no noise, bmc devices. A high-priority parallel job has gone from 3kW a node to a steady 2.6kW, and a low job has all the rest. From 25 s on, the cap of 339kW is lowered by 100 W every 5 s.
# Right: the low job pays for that, and the parallel job is never under two thirds of its watts for over 5 s.
# Wrong: each spot check makes its nodes wait, which deepens the check, so it sinks towards its floors. HOW=once lowers the cap only once, and CONTROL=1 never.
# shellcheck source=/dev/null disable=SC2034,SC2154
. "$(dirname "$0")/../lib/synclib.sh"; FROM=25
last=45; [ "$HOW" = once ] && last=25
[ "$CONTROL" ] || EVENTS=$(for at in $(seq 25 5 $last); do echo "{\"at\": \"${at}s\", \"do\": \"set_cap\", \"cap\": $((339600 - 20 * at))}"; done | paste -sd,)
parallel bmc 339200 50 96 '"power": [["0s", 3000], ["12s", 2600]], "spread": 0.03, "sync": "1s", "wait": 1300' '{"id": "filler", "nodes": "n[0097-0128]", "power": 3100, "priority": "low"}'
((starved <= 5))
