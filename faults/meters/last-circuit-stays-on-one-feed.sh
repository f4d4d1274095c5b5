#!/usr/bin/env bash
# Right: as meters.md says, a circuit's feeds end once it is taken out of the file and the reader is restarted.
# Wrong: if it was the file's last circuit, the load `circuits` falls silent, and the circuit is held to one feed for good.
source "$(dirname "$0")/../lib/lib.sh"; source "$(dirname "$0")/../lib/meterlib.sh"
CAP=190kW up; wl circuit add rack 'n[01-16]' 45kW >/dev/null || exit 2
meter 0 other=8000; meter 2 value=230; meter 4 value=230; meters
echo "meters: [{name: chiller, includes_nodes: false, other_most: 12kW, other_rise: 1kW, $(modbus 0)}]" | tee "$D/after.yaml" >"$D/before.yaml"
echo "circuits: [{name: rack, feeds: {alone: 25kW, lost_under: 180, a: {$(modbus 2 '')}, b: {$(modbus 4 '')}}}]" >>"$D/before.yaml"
reader reader "$D/before.yaml"; within 30 status_is '.loads | length == 2' && within 30 rack_is '.ceiling_w == 45000' || unfit "the feeds are not read"
stop reader; reader reader "$D/after.yaml"; sleep 20
wl status; wl circuit list; rack_is '.ceiling_w == 45000' && status_is '.warnings == []'
