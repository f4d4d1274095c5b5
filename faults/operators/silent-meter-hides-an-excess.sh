#!/usr/bin/env bash
# Under a limit of 150kW, the meter of a 30kW load falls silent. Then the devices ignore their grants, and the machine draws 140.8kW for 10 s.
# Right: `limit show` counts those seconds as over or as unmeasured, or gives the 170.8kW that they may have come to as its peak.
# Wrong: only 2 s are unmeasured, and the peak is 157kW "if silent nodes and loads drew all that they may", or "150kW once it was met". CONTROL=1: the load has no TTL.
source "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; sleep 3
terms=(--ttl 22s --fallback 30kW); [[ -z ${CONTROL:-} ]] || terms=()
wl load set cooling 30kW "${terms[@]}" && wl limit add dr 150kW || exit 2
sleep 16; wl device hold "$NODES" 2.2kW || exit 2
sleep 12; try limit show dr
wl limit show dr --json | jq -e '.periods[0] | .over_s + .unmeasured_s >= 8 or .peak_w > 169000'
