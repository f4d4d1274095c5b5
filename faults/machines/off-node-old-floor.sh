#!/bin/bash
# 32 nodes of 1.2 to 3.1kW are switched off and refitted with hardware of 300 to 900 W, as `node set` advises. Their rack's limit follows: 30kW.
# 541ef50: `node on` is refused for floors of 38.4kW, which no node has or will have; `node list` shows 300 W each. No `floor set` or `node set` helps.
# Right: 9.6kW of floors fit 30kW, so `node on` is enforced. With CONTROL=1 the nodes are removed and added again, which works.
. "$(dirname "$0")/../lib/lib.sh"
roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-32]'
wl circuit add rack 'n[33-64]' 100kW >/dev/null && wl node off 'n[33-64]' --timeout 30s >/dev/null || exit 2
try node set 'n[33-64]' --min 300W --max 900W; try floor set 'n[33-64]' 300W; try circuit set rack 30kW; wl node list n33
if [ -n "$CONTROL" ]; then wl node remove 'n[33-64]' && wl node add 'n[33-64]' --min 300W --max 900W; else wl node on 'n[33-64]'; fi
