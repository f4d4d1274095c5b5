#!/bin/bash
# Promise: S4; promises.md "replaced: a later change undid it first, on any node that it named, even one that had obeyed"; circuits.md "The whole file is one change".
# `circuit import` lowers racks a and b, and waits for b, whose agent is paused. Another operator raises a again. Wrong (8c6eea0): the import says "enforced",
# while a is set to twice its limit in the file, so the two limits never held together.
# Right: "replaced" and exit 7. CONTROL=1 raises b, which is still awaited.
. "$(dirname "$0")/../lib/lib.sh"
roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-32]'; agent 'n[33-64]' 2; sleep 3
wl circuit add a 'n[01-32]' 90kW >/dev/null && wl circuit add b 'n[33-64]' 90kW >/dev/null || exit 2
printf 'name,nodes,limit\na,n[01-32],40kW\nb,n[33-64],40kW\n' >"$D/hall.csv"
kill -STOP "$PID_agent2"
wl circuit import "$D/hall.csv" & first=$!
within 10 status_is 'any(.pending[]; .circuits == "b")' || unfit "the import never waits for b alone"
wl circuit set "$([ -z "${CONTROL:-}" ] && echo a || echo b)" 90kW --no-wait || exit 2
wait $first; code=$?; echo "the import exits $code"; wl circuit list; wl history --limit 3; [ $code = 7 ]
