#!/bin/bash
# An agent on port 0 is upgraded, goes back to 0.6.0, and is upgraded again, each time by a quick restart. Its nodes have a hold, as real ones do.
# Right (deploying.md: "One that is back within a second keeps its lease"): its nodes keep their watts, and no second floor is reserved. CONTROL=1 restarts the new version each time.
# Wrong: it takes the port of its first run and says that it has not moved, so it passes for a second machine. Its nodes stay at their floors until an operator steps in.
source "$(dirname "$0")/../lib/lib.sh"
between=$FORMAT6; [ -z "$CONTROL" ] || between=$WL
run() { bg moving "$1" node --name 'n[01-16]' --listen "$NET.21:0" --demand 2.5kW; sleep 5; }
lowest() { wl device show 'n[01-16]' --json | jq 'map(.setting_w) | min'; }
roots --reclaim-after never; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[17-64]'
for program in "$WL" "$between"; do run "$program"; (($(lowest) >= 2500)) || exit 2; stop moving; done
run "$WL"; sleep 15; wl status; echo "the lowest setting is $(lowest) W"
(($(lowest) >= 2500))
