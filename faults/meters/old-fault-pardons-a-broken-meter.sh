#!/usr/bin/env bash
# The building's meter loses an input while the nodes are held low, and reads 70% for good. That is still above its nodes. A minute later the nodes may draw more, and it is caught under them.
# Right (meters.md): "It then stays in doubt, even while the nodes draw less", so the feed is under the cap from the cut on.
# Wrong: the catch takes the other loads from the broken meter's own last readings. The cut then looks like a gain, the meter is believed again, and the cap is passed again and again.
# CONTROL=1: the meter breaks only as the nodes rise.
# shellcheck source=/dev/null
here=$(dirname "$0"); source "$here/../lib/lib.sh"; source "$here/plantlib.sh"
CAP=200kW hungry; wl node set "$NODES" --max 1.8kW >/dev/null || unfit "the nodes are not held low"; plant n01 n64 60000 0
echo "meters: [{name: building, includes_nodes: true, other_most: 90kW, other_rise: ${RISE:-3kW}, late: 0s, $SOURCE}]" >"$D/meters.yaml"
bg reader "$WL" meter --file "$D/meters.yaml"; within 60 status_is '.loads_w > 60000 and .loads_w < 80000' || unfit "the meter does not count"; sleep 5
[ -n "${CONTROL:-}" ] || echo 0.7 >"$D/gain"
sleep 45; wl status; echo 0.7 >"$D/gain"; wl node set "$NODES" --max 3.1kW >/dev/null || unfit "the nodes are not let go"
within 60 grep -q "has read under its nodes" "$D/reader.log" || unfit "the meter is not caught"
within 30 status_is '.loads_w == 90000' || unfit "the fallback does not count"; sleep 3; began=$(date +%s)
sleep 60; cat "$D/reader.log"; awk -v s="$began" '$1 > s - 25 { printf "%d ", $2 / 1000 }' "$D/truth"
echo "after the cut, the highest second had $(highest "$began") W, and $(over "$began" 200000 | wc -l) seconds were over the cap of 200000 W"
(($(highest "$began") <= 200000))
