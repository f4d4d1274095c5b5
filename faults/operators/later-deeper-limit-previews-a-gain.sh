#!/usr/bin/env bash
# Right: "--dry-run shows what the present jobs would lose, at the time when the limit first binds". A cut from 140kW to 90kW costs them over a third of their draw.
# Wrong: if the same change starts the limit later, by however little, the preview shows only that the jobs gain 14%, and never names 90kW. CONTROL=1 keeps the start.
source "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; sleep 4
wl limit add dr 140kW --from +1h --for 4h || exit 2
later=(--from +65m); [[ -z ${CONTROL:-} ]] || later=()
try limit set dr 90kW "${later[@]}" --dry-run | tee "$D/out"
grep -q 'held under 90kW' "$D/out"
