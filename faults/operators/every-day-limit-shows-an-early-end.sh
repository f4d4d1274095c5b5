#!/bin/bash
# A limit is added with `--days mon-sun`, for 50 days.
# Right: `limit show` gives the same end as `limit list`. CONTROL=1 gives no days.
# Wrong: it says that the limit ends after 15 days.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
export TZ=UTC; up; days=(--days mon-sun); [ -z "${CONTROL:-}" ] || days=()
last=$(date -d '+50 days' +%F)
wl limit add peak 150kW "${days[@]}" --from "$(date -d '+2 days' +%F)" --until "$last" && shown=$(wl limit show peak) || exit 2
echo "$shown"; [[ $shown == *"$(date -d "$last + 1 day" +%F)"* ]]
