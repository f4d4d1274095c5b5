#!/bin/bash
# One device of 64 is overridden for a moment, and then obeys again. From then on its agent stalls for 1.3 s in every 5, as on a busy node. That costs it no lease. The cap is lowered.
# Right: the device "gets only its floor until it has obeyed for 5 s" (promises.md), so the probation ends, and the lowering, which has room for the device's whole range, is called enforced.
# Wrong: each stall begins the 5 s anew. So the node stays at its floor, `cap_overdue` pages, and no cap is called enforced for as long as the stalls go on.
# CONTROL=1 has no stalls.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
CAP=150kW roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[02-64]'; agent n01 busy; busy=$!; all_answer
wl device hold n01 3.1kW
within 10 status_is 'any(.warnings[]; .code == "devices_departing")' || unfit "the device is not caught"
wl device release n01
stall() { while sleep 3.7; do kill -STOP "$busy"; sleep 1.3; kill -CONT "$busy"; done; }
[[ ${CONTROL:-} ]] || stall &
wl cap set 140kW --wait 30s; code=$?
((code == 0)) && exit 0; ((code == 5)) || unfit "exit $code"
wl status; exit 1
