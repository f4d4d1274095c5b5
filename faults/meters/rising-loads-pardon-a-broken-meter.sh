#!/usr/bin/env bash
# The building's meter loses an input and reads 78% for good. The reader catches that, and the load goes to other_most. The other loads then rise from 30kW to 45kW, within the file's terms.
# Right: no second is above the cap, "even while the meter or the reader fails" (meters.md, The margin). The reader has had proof that this meter is wrong, and nobody has mended it.
# Wrong: the rise passes for a repair. The nodes are raised, and the feed has up to 116% of the cap for about 5 s, until the meter is caught again. That repeats with each rise.
# 7d1bbada is worse, as it never catches such a meter.
# CONTROL=1 leaves out the rise.
here=$(dirname "$0"); source "$here/../lib/lib.sh"; source "$here/plantlib.sh"
other() { echo "$1" >"$D/next"; mv "$D/next" "$D/other"; }
sed 's|total = other + |total = float(open(f"{folder}/other").read()) + |' "$here/plant.py" >"$D/plant.py"; other 30000
CAP=190kW hungry; bg plant python3 "$D/plant.py" "$NET.99" "$D" n01 n64 0 0; within 10 test -s "$D/truth" || unfit "the meter does not run"
echo "meters: [{name: building, includes_nodes: true, other_most: 60kW, other_rise: 5kW, late: 0s, $SOURCE}]" >"$D/meters.yaml"
bg reader "$WL" meter --file "$D/meters.yaml"; within 60 status_is '.loads_w > 30000 and .loads_w < 45000' || unfit "the meter does not count"
sleep 5; echo 0.78 >"$D/gain"; sleep 15; began=$(date +%s)
for watts in 35000 40000 45000; do [ -n "${CONTROL:-}" ] || other $watts; sleep 21; done; sleep 10
wl status; cat "$D/reader.log"; tail -n 3 "$D/truth"
echo "the highest second of the feed had $(highest "$began") W, and $(over "$began" 190000 | wc -l) seconds were over the cap of 190000 W"
(($(highest "$began") <= 190000))
