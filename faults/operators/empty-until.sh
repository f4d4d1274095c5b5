#!/bin/bash
# A script runs `limit add dr 100kW --until "$end"` with $end empty. The limit is saved with no end. With an empty --from, one meant for later starts at once.
# Right: an empty time is bad input (exit 2), and nothing is saved. CONTROL=1 gives a time that is mistyped.
. "$(dirname "$0")/../lib/lib.sh"
roots; time=${CONTROL:+18h00}
try limit add dr 100kW --until "$time" --no-wait; try limit add later 110kW --from "$time" --for 1h --no-wait
wl limit list | tee "$D/list"; ! grep -qE '^(dr|later) ' "$D/list"
