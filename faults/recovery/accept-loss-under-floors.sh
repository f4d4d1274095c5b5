#!/bin/bash
# After two disks are lost, the operator types `--accept-loss --cap 15kW` for 150kW. The floors take 76.8kW.
# `cap set` and `restore` refuse such a cap. Here it is saved, and becomes the feed too: status says "NOT in force",
# and an operator's `cap set 150kW` is refused until an admin has raised the feed.
# Right: it is refused, or taken as not named, like one above the feed. CONTROL=1 types 150kW.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; for n in 1 2 3; do stop root$n; done; rm -r "$D/data-2" "$D/data-3"
cap=15kW; [ -n "$CONTROL" ] && cap=150kW
root 1 --accept-loss --cap $cap; root 2; root 3; confirm; sleep 20
wl status | grep -E '^(cap|feed|floors)'; ! wl cap --json | grep -q '"cap_w":15000,'
