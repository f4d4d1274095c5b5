#!/usr/bin/env bash
# Right: a cap that holds the nodes back once its loads are taken off gives no warning. meters.md says to raise the cap to the feed's limit.
# Wrong: `status` warns for good that "a cap of 200kW limits nothing", while every node is throttled by it.
source "$(dirname "$0")/../lib/lib.sh"; source "$(dirname "$0")/../lib/meterlib.sh"
CAP=200kW up; meter 0 other=50000; meters
echo "meters: [{name: chiller, includes_nodes: false, other_most: 70kW, other_rise: 4kW, $(modbus 0)}]" >"$D/meters.yaml"
reader reader "$D/meters.yaml"; within 30 status_is '.loads_w > 50000 and .loads_w < 60000 and .throttled == 64' || unfit "the meter does not bind"
wl status; status_is '.warnings == []'
