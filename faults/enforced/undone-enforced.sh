#!/bin/bash
# `node set n[01-64] --max 2kW` waits for n64, whose agent is paused. Another operator gives n[01-63] their 3.1kW back. When n64 returns, the first
# command prints "enforced" and exits 0, though 63 of its 64 nodes are set above 2kW, and never did all obey it. Floors and moves do the same.
# Right: "replaced" and exit 7, as "a later change undid it first, on some nodes at least". CONTROL=1 undoes it on n64 too.
. "$(dirname "$0")/../lib/lib.sh"
roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[01-63]'; agent n64 2; sleep 3
kill -STOP "$PID_agent2"
wl node set 'n[01-64]' --max 2kW & first=$!
sleep 1
wl node set "n[01-$([ -z "${CONTROL:-}" ] && echo 63 || echo 64)]" --max 3.1kW --no-wait; sleep 4
kill -CONT "$PID_agent2"
wait $first; code=$?
echo "the first command exits $code; settings are $(sum) W, where 64 nodes at 2kW are 128000 W"
wl history --limit 2
[ $code = 7 ]
