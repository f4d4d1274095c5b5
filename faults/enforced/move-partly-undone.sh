#!/bin/bash
# `node move` of 32 nodes waits for one whose agent is paused. Another operator moves the other 31 back. The first command then says "enforced", though the 32
# never were in that enclave together. Right: "replaced" and exit 7, as "a later change undid it first, on some nodes at least". CONTROL=1 moves all 32 back.
NODES='n[001-256]'; . "$(dirname "$0")/../lib/lib.sh"
CAP=600kW; roots --enclave-size 128; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[001-031,033-256]'; agent n032 2; sleep 3
kill -STOP "$PID_agent2"
wl node move 'n[001-032]' e002 & first=$!
within 10 status_is 'any(.pending[]; .waiting_for == "n032")' || unfit "the move never waits for n032 alone"
wl node move "n[001-0$([ -z "${CONTROL:-}" ] && echo 31 || echo 32)]" e001 --no-wait || exit 2
wait $first; code=$?; echo "the first command exits $code"; wl enclave list; [ $code = 7 ]
