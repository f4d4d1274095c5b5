#!/usr/bin/env bash
# 12 of 76 nodes are down throughout. The building's meter reads 86% of the truth, and is caught. It is then repaired, which adds 18kW at once, where other_rise is 5kW.
# Right (meters.md): "All returns to normal once the meter is well".
# Wrong: the silent nodes count at their most in the later readings and at nothing in the earlier ones, so that their floors are taken off any gain. CONTROL=1 has no such nodes.
# shellcheck source=/dev/null
NODES='n[01-76]'; [ -z "${CONTROL:-}" ] || NODES='n[01-64]'
here=$(dirname "$0"); source "$here/../lib/lib.sh"; source "$here/plantlib.sh"
CAP=214kW; [ -z "${CONTROL:-}" ] || CAP=200kW
roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; bg agent "$WL" node --name 'n[01-64]' --listen "$NET.20:0" --demand 3.1kW
within 30 status_is '.answering == 64' || unfit "the nodes do not answer"; plant n01 n64 20000 0
echo "meters: [{name: building, includes_nodes: true, other_most: 90kW, other_rise: 5kW, late: 0s, $SOURCE}]" >"$D/meters.yaml"
counts() { status_is '.loads_w > 20000 and .loads_w < 45000'; }
bg reader "$WL" meter --file "$D/meters.yaml"; within 60 counts || unfit "the meter does not count"; sleep 10
echo 0.86 >"$D/gain"; within 30 status_is '.loads_w == 90000' || unfit "the meter is not caught"
sleep 25; echo 1 >"$D/gain"; within 45 counts; verdict=$?
wl status; cat "$D/reader.log"; tail -n 1 "$D/truth"; exit $verdict
