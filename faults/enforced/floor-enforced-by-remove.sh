#!/bin/bash
# `floor set n001 2kW` waits for a node whose agent is paused. Another operator removes the node, which runs on.
# 541ef50: `floor set` prints "enforced" and exits 0, though the device never had that floor, and never will.
# Right: "enforced" only if the node obeys; otherwise "replaced", exit 7. With CONTROL=1 the agent is resumed and nothing is removed.
NODES='n[001-100]'; . "$(dirname "$0")/../lib/lib.sh"
roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[002-100]'; agent n001 one; sleep 3
kill -STOP "$PID_agentone"
wl floor set n001 2kW & waiter=$!
sleep 1; [ -n "$CONTROL" ] || try node remove n001
kill -CONT "$PID_agentone"; wait $waiter; code=$?; sleep 2
echo "floor set exited with $code"; wl device show n001
((code != 0)) || wl device show n001 --json | grep -q '"floor_w":2000'
