#!/bin/bash
# The cap is lowered, raised and put back just before all roots are killed. `power` showed neither of the two caps.
# Right: its ceiling goes from the lowest to the highest.
source "$(dirname "$0")/../lib/lib.sh"
up; wl feed set 300kW || exit 2
for cap in 130kW 250kW 200kW; do wl cap set $cap --no-wait || exit 2; done
kill -KILL "$PID_root1" "$PID_root2" "$PID_root3"; sleep 1
for n in 1 2 3; do root $n; done
sleep 8; wl power
wl power --json | python3 -c 'import json, sys; t = json.load(sys.stdin)["total"]; sys.exit((t["lowest_ceiling_w"], t["highest_ceiling_w"]) != (130000, 250000))'
