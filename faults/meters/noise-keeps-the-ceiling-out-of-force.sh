#!/usr/bin/env bash
# Busy `bmc` nodes share a feed with steady other loads, under a meter with 0.5% of noise. Nothing fails.
# Right: the ceiling is in force at least nine tenths of the time.
# Wrong: noise lowers it every few seconds, and each lowering takes two or three to be confirmed.
source "$(dirname "$0")/../lib/lib.sh"; source "$(dirname "$0")/../lib/meterlib.sh"
CAP=170kW up --device bmc
echo "n01 n64 0 1 2500" >"$D/meters/demand"; meter 0 nodes=n01:n64 other=15000 late=3; SETTLE=1 meters
echo "meters: [{name: building, includes_nodes: true, other_most: 35kW, other_rise: 3kW, late: 3s, $(modbus 0)}]" >"$D/meters.yaml"
reader reader "$D/meters.yaml"; within 60 status_is '.loads_w > 15000 and .loads_w < 25000' || unfit "the meter does not count"
looks=0 enforced=0
look() { ((++looks)); status_is '.standing == "enforced"' && ((++enforced)); true; }
throughout 40 true; throughout 120 look
echo "the ceiling was in force at $enforced of $looks looks"; ((10 * enforced >= 9 * looks))
