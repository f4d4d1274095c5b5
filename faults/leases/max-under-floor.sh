#!/bin/bash
# An operator gives n[01-08] a floor of 2kW. Another says `node set 'n[01-08]' --max 1.5kW`, and later puts the 3.1kW back.
# 541ef50: the change is accepted, the devices go to 1.5kW, and the floor is rewritten to 1.5kW for good. Neither the
# preview, the answer nor the history mentions a floor.
# Right: "a change that would push any node below its floor is refused"; `node set` leaves alone what it is not given.
# With CONTROL=1 the new maximum is 2.2kW, above the floor.
. "$(dirname "$0")/../lib/lib.sh"
CAP=150kW; up
lowest() { wl device show 'n[01-08]' --json | python3 -c 'import json, sys; print(min(d[sys.argv[1]] for d in json.load(sys.stdin)))' "$1"; }
max=1.5kW; [ -z "$CONTROL" ] || max=2.2kW
wl floor set 'n[01-08]' 2kW >/dev/null || exit 2
try node set 'n[01-08]' --max $max --dry-run
try node set 'n[01-08]' --max $max
setting=$(lowest setting_w); echo "lowest setting of the nodes with a floor of 2kW: $setting W"
try node set 'n[01-08]' --max 3.1kW
floor=$(lowest floor_w); echo "their floor once the maximum is back: $floor W"
wl history --limit 3
((setting >= 2000 && floor == 2000))
