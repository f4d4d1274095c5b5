#!/usr/bin/env bash
# A rack of `bmc` nodes swings every 3 s, beside steady other loads of 6kW. The file is true, and nothing fails. DEVICE=inband is right.
# Right: the circuit's load never falls under its true other loads.
# Wrong: it falls to between 2 and 4kW, since the sensors blur each dip. The rack's meter then reads up to 47.5kW under a limit of 45kW.
source "$(dirname "$0")/../lib/lib.sh"; source "$(dirname "$0")/../lib/meterlib.sh"
CAP=198kW roots --device "${DEVICE:-bmc}"; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent 'n[17-64]'
printf '0,3100\n1.5,1300\n' >"$D/trace"; echo "n01 n16 $(date +%s.%N) 3 3100 1300" >"$D/meters/demand"
bg swings "$WL" node --name 'n[01-16]' --listen "$NET.21:0" --trace "$D/trace"; all_answer
wl circuit add rack 'n[01-16]' 45kW --no-wait || exit 2
meter 0 nodes=n01:n16 other=6000 late=1; SETTLE=$([ "${DEVICE:-bmc}" = bmc ] && echo 1 || echo 0.1) meters
echo "circuits: [{name: rack, includes_nodes: true, other_most: 10kW, other_rise: 500W, late: 1s, $(modbus 0)}]" >"$D/meters.yaml"
reader reader "$D/meters.yaml"; within 40 rack_is '.load_w > 0 and .load_w < 10000' || unfit "the rack's meter does not count"
throughout 60 rack_is '.load_w >= 6000' || { wl circuit list; exit 1; }
