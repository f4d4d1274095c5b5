#!/usr/bin/env bash
# The building's meter reads 78% for good, and is caught. Its reader then cannot reach it for a minute, in which the other loads rise from 30kW to 45kW, within the file's terms.
# Right (meters.md): it stays in doubt "until its readings grow by more than the whole feed can have", and no second is above the cap.
# Wrong: the readings on both sides of the gap pass for neighbours, so the rise is a jump, and the meter is believed again.
# CONTROL=1 leaves out the gap. HOW=pause pauses the reader instead, and HOW=roots stops the roots.
# shellcheck source=/dev/null
here=$(dirname "$0"); source "$here/../lib/lib.sh"; source "$here/plantlib.sh"
other() { echo "$1" >"$D/next"; mv "$D/next" "$D/other"; }
sed 's|total = other + |total = float(open(f"{folder}/other").read()) + |' "$here/plant.py" >"$D/plant.py"; other 30000
CAP=190kW hungry; bg plant python3 "$D/plant.py" "$NET.99" "$D" n01 n64 0 0; within 10 test -s "$D/truth" || unfit "the meter does not run"
echo "meters: [{name: building, includes_nodes: true, other_most: 60kW, other_rise: 5kW, late: 0s, $SOURCE}]" >"$D/meters.yaml"
bg reader "$WL" meter --file "$D/meters.yaml"; within 60 status_is '.loads_w > 30000 and .loads_w < 45000' || unfit "the meter does not count"
sleep 5; echo 0.78 >"$D/gain"; within 30 status_is '.loads_w == 60000' || unfit "the meter is not caught"; sleep 25; began=$(date +%s)
how=${HOW:-cut}; [ -z "${CONTROL:-}" ] || how=none
case $how in
cut) nft "add table ip gap; add chain ip gap in { type filter hook input priority 0; }; add rule ip gap in ip daddr $NET.99 drop" || unfit "no cut";;
pause) kill -STOP "$PID_reader";;
roots) for n in 1 2 3; do stop root$n; done;;
esac
for watts in 35000 40000 45000; do other $watts; sleep 21; done
case $how in
cut) nft delete table ip gap;;
pause) kill -CONT "$PID_reader";;
roots) for n in 1 2 3; do root $n; done;;
esac
sleep 40; cat "$D/reader.log"; awk -v s="$began" '$1 > s + 60 { printf "%d ", $2 / 1000 }' "$D/truth"
echo "the highest second of the feed had $(highest "$began") W, and $(over "$began" 190000 | wc -l) seconds were over the cap of 190000 W"
(($(highest "$began") <= 190000))
