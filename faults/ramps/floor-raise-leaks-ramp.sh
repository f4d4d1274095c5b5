#!/bin/bash
# Under `ramp set 10kW/min`, 64 nodes are held at about 1.8kW each after a raise of the cap. An operator raises their floors from 1.2kW to 1.7kW, which is under every setting.
# No node needs a watt for that, yet the settings jump by 32kW at once, three minutes' worth of the ramp: the ramp is kept as watts above the floors (root/ramp.go).
# Right (L19): the sum goes on rising at the rate. CONTROL=1 leaves the floors alone.
. "$(dirname "$0")/../lib/lib.sh"
CAP=200kW; up; wl cap set 115kW >/dev/null; wl ramp set 10kW/min >/dev/null; sleep 2; wl cap set 200kW >/dev/null; sleep 2
before=$(sum); wl device show --json | python3 -c 'import json, sys; print("lowest setting:", min(d["setting_w"] for d in json.load(sys.stdin)), "W")'
[ -n "${CONTROL:-}" ] || try floor set "$NODES" 1.7kW
sleep 3; after=$(sum); echo "settings: $before W, and 3 s later $after W"
((after - before <= 3000))
