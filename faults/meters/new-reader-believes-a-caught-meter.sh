#!/usr/bin/env bash
# The building's meter reads 86% of the truth, and is caught under its nodes. They are cut to the fallback, where it reads above them again. A reader on another machine then takes over.
# Right: the feed stays under the cap (meters.md), and `meter check` there fails the meter. Once it is mended and that reader's file of it is removed, it counts again.
# Wrong: the new reader believes the meter, the check says ok, and the nodes rise until the feed is over the cap. CONTROL=1 keeps the first reader.
here=$(dirname "$0"); source "$here/../lib/lib.sh"; source "$here/plantlib.sh"
CAP=190kW hungry; plant n01 n64 20000 0
echo "meters: [{name: building, includes_nodes: true, other_most: 90kW, other_rise: 2kW, late: 0s, $SOURCE}]" >"$D/meters.yaml"
reader() { CACHE_DIRECTORY=$D/$1 bg reader "$WL" meter --file "$D/meters.yaml"; }
counts() { status_is '.loads_w > 20000 and .loads_w < 35000'; }
reader first; within 60 counts || unfit "the meter does not count"
echo 0.86 >"$D/gain"; within 30 status_is '.loads_w == 90000' || unfit "the meter is not caught"
sleep 8; began=$(date +%s); [ -n "${CONTROL:-}" ] || { crash reader; reader second; }
holds() { (($(highest "$began") <= 190000)); }
throughout 30 holds || { echo "the feed had $(highest "$began") W"; exit 1; }
wl meter check --file "$D/meters.yaml"; (($? == 1)) || exit 1
echo 1 >"$D/gain"; sleep 3; rm -f "$D"/{first,second}/meters-*/meter-building.caught
within 60 counts && holds && wl meter check --file "$D/meters.yaml"
