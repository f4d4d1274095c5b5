#!/usr/bin/env bash
# As dead-nodes-hide-a-meters-repair, but nobody repairs the meter. The 12 nodes are switched on instead, and draw their floors while their agents stay silent. The other loads rise by 5kW with them.
# Right (meters.md): the meter stays in doubt, and no second is above the cap.
# Wrong: a reader that leaves out nodes which were silent all along takes that for a repair. CONTROL=1 leaves them off.
# shellcheck source=/dev/null
NODES='n[01-76]'; here=$(dirname "$0"); source "$here/../lib/lib.sh"; source "$here/plantlib.sh"
other() { echo "$1" >"$D/next"; mv "$D/next" "$D/other"; }
sed 's|total = other + |total = float(open(f"{folder}/other").read()) + |' "$here/plant.py" >"$D/plant.py"; other 20000
CAP=214kW roots; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; bg agent "$WL" node --name 'n[01-64]' --listen "$NET.20:0" --demand 3.1kW
within 30 status_is '.answering == 64' || unfit "the nodes do not answer"
bg plant python3 "$D/plant.py" "$NET.99" "$D" n01 n64 0 0; within 10 test -s "$D/truth" || unfit "the meter does not run"
echo "meters: [{name: building, includes_nodes: true, other_most: 90kW, other_rise: 5kW, late: 0s, $SOURCE}]" >"$D/meters.yaml"
bg reader "$WL" meter --file "$D/meters.yaml"; within 60 status_is '.loads_w > 20000 and .loads_w < 45000' || unfit "the meter does not count"; sleep 10
echo 0.86 >"$D/gain"; within 30 status_is '.loads_w == 90000' || unfit "the meter is not caught"
sleep 25; began=$(date +%s); [ -n "${CONTROL:-}" ] || other $((25000 + 12 * 1200))
throughout 45 status_is '.loads_w == 90000'; verdict=$?
cat "$D/reader.log"; echo "the feed had $(highest "$began") W"; ((verdict == 0 && $(highest "$began") <= 214000))
