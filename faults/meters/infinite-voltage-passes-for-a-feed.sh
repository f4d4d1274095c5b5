#!/usr/bin/env bash
# Right: a feed whose source gives no true number cannot be read, so it counts as lost, as it does for NaN and 0xffff.
# Wrong: infinity, the largest float32 and a uint64 of all ones are above lost_under, so the feed counts as live and the circuit keeps its whole limit.
source "$(dirname "$0")/../lib/lib.sh"; source "$(dirname "$0")/../lib/meterlib.sh"
CAP=190kW up; wl circuit add rack 'n[01-16]' 45kW >/dev/null || exit 2
meter 0 value=230; meter 2 value=230; meters
echo "circuits: [{name: rack, feeds: {alone: 25kW, lost_under: 180, a: {$(modbus 0 '')}, b: {$(modbus 2 '')}}}]" >"$D/meters.yaml"
reader reader "$D/meters.yaml"; within 30 status_is '.loads | length == 1' || unfit "the feeds are not read"
for value in inf 3.4028234e38; do
	meter 0 value=230; within 30 rack_is '.ceiling_w == 45000' || unfit "the feed is not back"
	meter 0 value=$value; within 10 rack_is '.ceiling_w == 25000' || { wl meter check --file "$D/meters.yaml"; exit 1; }
done
