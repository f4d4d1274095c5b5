#!/bin/bash
# A limit of 150kW is kept, with a load of 10kW. The load's meter goes quiet, so the roots make room for its fallback of 50kW, about 12 s before the TTL ends.
# Right (limits.md: a fallback "is in force by the end of the TTL"): it was, so the proof for the utility shows no excess. CONTROL=1 keeps the meter reading.
# Wrong: the fallback is added to the draw from the moment at which the cut begins, so `limit show` has a peak of 190kW and 4 s over.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
up --device bmc; sleep 5
wl load set cool 10kW --ttl 45s --fallback 50kW && wl limit add dr 150kW --from +14s || exit 2
sleep 22; [ -z "${CONTROL:-}" ] || wl load set cool 10kW
sleep 20; echo "3 s before the TTL ends, the settings are $(sum) W"; sleep 6; try limit show dr
wl limit show dr --json | jq -e '.periods[0] | .over_s == 0 and .peak_w < 153000'
