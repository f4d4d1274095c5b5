#!/usr/bin/env bash
# The machine draws 160kW, and a load that is metered every second takes 10kW and 70kW in turn. The limit never binds.
# Right: `limit show` gives the mean and energy "of the machine and its other loads", about 200kW.
# Wrong: each second counts the lowest reading around it, so the mean is 170kW and the peak of 230kW is missing, all called measured. CONTROL=1: a steady 40kW.
source "$(dirname "$0")/../lib/lib.sh"
CAP=300kW; up; sleep 6
high=70kW low=10kW; [[ -z ${CONTROL:-} ]] || high=40kW low=40kW
wl load set cooling $low && wl limit add dr 280kW || exit 2
for _ in {1..10}; do for watts in $high $low; do wl load set cooling $watts --no-wait >/dev/null; sleep "${EVERY:-1}"; done; done
try limit show dr
wl limit show dr --json | jq -e '.periods[0].mean_w | . > 190000 and . < 210000'
