#!/bin/bash
# An upgrade from the last release pauses before its third step, so the roots and the manager are new and the agents are not.
# Right: a job that runs in that pause is billed for its 160kW. Wrong: its energy is unknown. CONTROL=1 upgrades the agents too.
. "$(dirname "$0")/../lib/lib.sh"
roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
if [ -n "${CONTROL:-}" ]; then agent "$NODES"; else WL=$FORMAT6 agent "$NODES"; fi
sleep 5; wl job start 7 "$NODES" >/dev/null || exit 2
sleep 6; wl job end 7 >/dev/null; sleep 5; try job show 7
wl job show 7 --json | python3 -c 'import json, sys; sys.exit((json.load(sys.stdin)["energy_j"] or 0) < 900_000)'
