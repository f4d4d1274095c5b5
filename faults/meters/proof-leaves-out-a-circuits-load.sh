#!/usr/bin/env bash
# Right: a limit on a metered circuit applies at its meter, so `limit show` counts the circuit's other loads, as it does the machine's.
# Wrong: it counts the nodes alone. With the meter at 33kW under a limit of 28kW, it says that the limit was met, with a mean of 19kW.
source "$(dirname "$0")/../lib/lib.sh"; source "$(dirname "$0")/../lib/meterlib.sh"
metered_rack; wl limit add cdu 28kW --circuit rack || exit 2
meter 0 nodes=n01:n16 other=14000 late=1; sleep 30
echo "the meter reads $(<"$D/meters/0.now") W"; wl limit show cdu
wl limit show cdu --json | jq -e '.periods[0] | .mean_w > 28000 and .over_s > 10'
