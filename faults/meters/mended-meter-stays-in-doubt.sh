#!/usr/bin/env bash
# The building's meter reads 8% too low for 4 s, and is right from then on. The other loads are a steady 5kW, and the file allows them 60kW.
# Right: "All returns to normal once the meter is well" (meters.md, Doubt). 7d1bbada is right.
# Wrong: the fallback holds the nodes so low that a true reading never counts as having "gained". The load stays at 60kW until the reader is restarted.
# CONTROL=1 leaves out the 4 s.
here=$(dirname "$0"); source "$here/../lib/lib.sh"; source "$here/plantlib.sh"
CAP=190kW hungry; plant n01 n64 5000 0
echo "meters: [{name: building, includes_nodes: true, other_most: 60kW, other_rise: 2kW, late: 0s, $SOURCE}]" >"$D/meters.yaml"
normal='.loads_w > 5000 and .loads_w < 20000'
bg reader "$WL" meter --file "$D/meters.yaml"; within 60 status_is "$normal" || unfit "the meter does not count"
sleep 8; [ -n "${CONTROL:-}" ] || echo "${GAIN:-0.92}" >"$D/gain"; sleep 4; echo 1 >"$D/gain"; sleep 15
within 45 status_is "$normal"; verdict=$?
wl status; wl meter check --file "$D/meters.yaml"; cat "$D/reader.log"; tail -n 1 "$D/truth"; exit $verdict
