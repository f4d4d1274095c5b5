#!/bin/bash
# Under `ramp set 60kW/min`, half of 64 nodes with `reclaim_after: never` hang for 8 s. Their watts came off the ramp's allowance and stayed held within it too, so the
# healthy half was cut to its floors, and on the return the sum jumped by 45kW. Right: the healthy half keeps its watts, and the sum rises by at most 10kW in 3 s.
# CONTROL=1 has no hold. HOW=takeover or election adds that during the hang, HOW=off ends it with `node off`, and HOLD=6s lets the hold run out.
. "$(dirname "$0")/../lib/lib.sh"
healthy() { wl device show 'n[33-64]' --json | python3 -c 'import json, sys; print(sum(d["setting_w"] for d in json.load(sys.stdin)))'; }
manager() { bg "manager$1" "$WL" manager --id "$1" --listen "$NET.10:0"; }
[ -z "${CONTROL:-}" ] || HOLD=0s
CAP=150kW; roots --reclaim-after "${HOLD:-never}"; manager 1; agent 'n[01-32]' a; agent 'n[33-64]' b; sleep 4
wl ramp set 60kW/min >/dev/null 2>&1 || exit 2; sleep 3; (($(healthy) > 74000)) || exit 2
kill -STOP "$PID_agenta"; sleep 4
case ${HOW:-} in takeover) manager 2; sleep 0.3; crash manager1 ;; election) stop "root$(leader)" ;; esac
sleep 4; kept=$(healthy) before=$(sum)
if [ "${HOW:-}" = off ]; then kill -KILL "$PID_agenta"; wl node off 'n[01-32]' || exit 2; elif [ "${HOLD:-}" != 6s ]; then kill -CONT "$PID_agenta"; fi
sleep 3; after=$(sum)
echo "the healthy nodes had $kept W of 75000 W; the sum went from $before W to $after W in 3 s"
((kept > 72000 && after - before <= 10000))
