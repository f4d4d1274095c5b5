#!/usr/bin/env bash
# The building's meter reads 75% of the truth, and is caught. A minute later its reader is stopped, the fault is mended, and the reader is started at once. That adds 40kW, where other_rise is 6kW.
# Right (meters.md): "All returns to normal once the meter is well", unless "its repair is too small to tell from a rise".
# Wrong: a new reader has only the catch to compare with, and all the rises since then count against it. CONTROL=1 leaves the reader running. HOW=gap makes the meter silent for 65 s instead.
# shellcheck source=/dev/null
here=$(dirname "$0"); source "$here/../lib/lib.sh"; source "$here/plantlib.sh"
CAP=200kW hungry; plant n01 n64 20000 0
echo "meters: [{name: building, includes_nodes: true, other_most: 60kW, other_rise: 6kW, late: 0s, $SOURCE}]" >"$D/meters.yaml"
counts() { status_is '.loads_w > 20000 and .loads_w < 45000'; }
reader() { bg reader "${READER:-$WL}" meter --file "$D/meters.yaml"; }
reader; within 60 counts || unfit "the meter does not count"; sleep 6
echo "${GAIN:-0.75}" >"$D/gain"; within 30 status_is '.loads_w == 60000' || unfit "the meter is not caught"
how=${HOW:-restart}; [ -z "${CONTROL:-}" ] || how=none
case $how in
restart) sleep "${AFTER:-100}"; stop reader; echo 1 >"$D/gain"; sleep 1; reader;;
gap) sleep 15; kill -STOP "$PID_plant"; sleep 65; echo 1 >"$D/gain"; kill -CONT "$PID_plant";;
none) sleep "${AFTER:-100}"; echo 1 >"$D/gain";;
esac
within 40 counts; verdict=$?
wl status; cat "$D/reader.log"; wl meter check --file "$D/meters.yaml"; tail -n 1 "$D/truth"; exit $verdict
