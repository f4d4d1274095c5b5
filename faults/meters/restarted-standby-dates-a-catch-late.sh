#!/usr/bin/env bash
# The building's meter reads 78% for good, and is caught. The other loads then rise from 30kW to 45kW in a minute, within the file's terms. A second reader is started on another machine, and restarted.
# Right (meters.md): the meter stays in doubt, and no second is above the cap.
# Wrong: the second reader's file is dated when it heard of the catch, and not when that was made. After its restart the rise passes for a repair, and it tells the roots and the first reader so.
# CONTROL=1 does not restart it.
# shellcheck source=/dev/null
here=$(dirname "$0"); source "$here/../lib/lib.sh"; source "$here/plantlib.sh"
other() { echo "$1" >"$D/next"; mv "$D/next" "$D/other"; }
sed 's|total = other + |total = float(open(f"{folder}/other").read()) + |' "$here/plant.py" >"$D/plant.py"; other 30000
CAP=190kW hungry; bg plant python3 "$D/plant.py" "$NET.99" "$D" n01 n64 0 0; within 10 test -s "$D/truth" || unfit "the meter does not run"
echo "meters: [{name: building, includes_nodes: true, other_most: 60kW, other_rise: 5kW, late: 0s, $SOURCE}]" >"$D/meters.yaml"
reader() { CACHE_DIRECTORY=$D/$1 bg "$1" "$WL" meter --file "$D/meters.yaml"; }
reader first; within 60 status_is '.loads_w > 30000 and .loads_w < 45000' || unfit "the meter does not count"
sleep 5; echo 0.78 >"$D/gain"; within 30 status_is '.loads_w == 60000' || unfit "the meter is not caught"; sleep 10; began=$(date +%s)
for watts in 35000 40000 45000; do other $watts; sleep 21; done
reader second; sleep 3; [ -n "${CONTROL:-}" ] || { stop second; reader second; }
sleep 35; tail "$D"/{first,second}.log
echo "the highest second of the feed had $(highest "$began") W, and $(over "$began" 190000 | wc -l) seconds were over the cap of 190000 W"
(($(highest "$began") <= 190000))
