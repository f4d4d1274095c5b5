#!/bin/bash
# 16 of 64 nodes that keep their settings hang at 2.5kW. Their floors are then raised to 3kW, which is more than they hold.
# Right: the higher floors are reserved until they return, as in 0.4.0, so the others have at most 112kW. Wrong: the others keep 120kW until then. CONTROL=1 lets none hang.
. "$(dirname "$0")/../lib/lib.sh"
CAP=160kW; roots --when-cut-off keep; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-16]' hung; agent 'n[17-64]'; sleep 6; (($(sum) > 158000)) || exit 2
[ -n "$CONTROL" ] || kill -STOP "$PID_agenthung"
sleep 5; wl floor set 'n[01-16]' 3kW --no-wait || exit 2
sleep 15; try status; s=$(wl device show --json | jq '[.[] | select(.node > "n16").setting_w] | add'); echo "the others have $s W, under a cap of 160000 W"; ((s <= 112000))
