#!/usr/bin/env bash
# Right: a table whose reader is gone keeps its circuits on one feed, as another file may list them. Its warning names `load remove`, and that ends it.
# Wrong: once the file's last circuit was taken out as the manual said, it was held to one feed for good, and nothing said how to end that.
source "$(dirname "$0")/../lib/lib.sh"; source "$(dirname "$0")/../lib/meterlib.sh"
CAP=190kW up; wl circuit add rack 'n[01-16]' 45kW >/dev/null || exit 2
meter 0 other=8000; meter 2 value=230; meter 4 value=230; meters
echo "meters: [{name: chiller, includes_nodes: false, other_most: 12kW, other_rise: 1kW, $(modbus 0)}]" | tee "$D/after.yaml" >"$D/before.yaml"
echo "circuits: [{name: rack, feeds: {alone: 25kW, lost_under: 180, a: {$(modbus 2 '')}, b: {$(modbus 4 '')}}}]" >>"$D/before.yaml"
reader reader "$D/before.yaml"; { within 30 status_is '.loads | length == 2' && within 30 rack_is '.ceiling_w == 45000'; } || unfit "the feeds are not read"
stop reader; reader reader "$D/after.yaml"; sleep 20
wl status; rack_is '.ceiling_w == 25000' && status_is '[.warnings[].text | contains("load remove circuits")] == [true]' || exit 1
wl load remove circuits; sleep 10
wl status; wl circuit list; rack_is '.ceiling_w == 45000' && status_is '.warnings == []'
