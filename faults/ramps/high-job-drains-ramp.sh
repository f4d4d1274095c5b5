#!/bin/bash
# With `ramp set 60kW/min`, far under the cap, 92 nodes draw a steady 2.5kW and 100 are idle. A high-priority job starts on the idle ones, and draws
# nothing yet, as while it reads its input. No demand changes, yet the 92 lose 100kW, and take 100 s to come back.
# Right: watts that the new job turns out not to draw go back to the nodes they were taken from. CONTROL=1 starts no job.
# PRIORITY=normal fails too, by less.
NODES='n[001-192]'; . "$(dirname "$0")/../lib/lib.sh"
CAP=590kW; roots --enclave-size 96 --device "${DEVICE:-inband}"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[101-192]'
bg idle "$WL" node --name 'n[001-100]' --listen "$NET.21:0" --demand 1.25kW; sleep 9
busy() { wl device show 'n[101-192]' --json | python3 -c 'import json, sys; print(sum(d["setting_w"] for d in json.load(sys.stdin)))'; }
wl ramp set 60kW/min >/dev/null || exit 2; sleep 1; before=$(busy); ((before >= 228000)) || exit 2
[ -n "$CONTROL" ] || wl job start a 'n[001-100]' --priority "${PRIORITY:-high}" >/dev/null || exit 2
sleep 8; s=$(busy); wl status | grep -E '^(draw|nodes)'; echo "in 8 s the busy nodes went from $before W to $s W; they want 230000 W"; ((s >= 220000))
