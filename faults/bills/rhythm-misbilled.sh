#!/bin/bash
# On `ideal` devices with watts to spare, a job draws 3kW for 70 ms and 1.5kW for 130 ms, again and again: a mean of 2,025 W a node.
# Right: its record is within 1% of that. 541ef50: the samples fall in step with the rhythm, and it is off by 5% or more.
. "$(dirname "$0")/../lib/lib.sh"
roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"
for step in $(seq 0 19); do printf '0.%02d,%s\n' "$step" "$( ((step < 7)) && echo 3kW || echo 1.5kW)"; done >"$D/trace"
wl floor set "$NODES" 3.1kW --no-wait >/dev/null || exit 2
bg agent "$WL" node --name "$NODES" --listen "$NET.20:0" --trace "$D/trace"; sleep 4
wl job start 7 "$NODES" >/dev/null; sleep 20; wl job end 7 >/dev/null; sleep 2; try job show 7
wl job show 7 --json | python3 -c 'import json, sys; sys.exit(abs(json.load(sys.stdin)["mean_draw_w"] / 64 / 2025 - 1) > 0.01)'
