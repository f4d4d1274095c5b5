#!/usr/bin/env bash
# As ended-job-pardons-a-lost-input, but the input is lost while its nodes draw little. The reader has seen the meter well, and the other loads never change. The meter is caught once those nodes draw more, and then they draw little again.
# Right (meters.md): it stays in doubt until it shows "the other loads as high as before its fault", and no second after the catch is above the cap.
# Wrong: the catch keeps what the last readings left for the other loads, and those already missed the nodes. CONTROL=1: the nodes stay busy.
# shellcheck source=/dev/null
here=$(dirname "$0"); source "$here/../lib/lib.sh"; source "$here/plantlib.sh"
sed 's|totals.append(total)|totals.append(total - os.path.exists(f"{folder}/lost") * sum(list(settings())[48:]))|' "$here/plant.py" >"$D/plant.py"
CAP=190kW hungry; bg plant python3 "$D/plant.py" "$NET.99" "$D" n01 n64 27000 0; within 10 test -s "$D/truth" || unfit "the meter does not run"
most() { wl node set 'n[49-64]' --max "$1" >/dev/null || unfit "the nodes' most is not set"; }
echo "meters: [{name: building, includes_nodes: true, other_most: 60kW, other_rise: 3kW, late: 0s, $SOURCE}]" >"$D/meters.yaml"
most 1.3kW; bg reader "$WL" meter --file "$D/meters.yaml"; within 60 status_is '.loads_w > 27000 and .loads_w < 40000' || unfit "the meter does not count"
sleep 5; touch "$D/lost"; sleep "${IDLE:-20}"; most 3.1kW; within 30 status_is '.loads_w == 60000' || unfit "the meter is not caught"; sleep 15; began=$(date +%s)
[ -n "${CONTROL:-}" ] || most 1.3kW
sleep 40; wl status; cat "$D/reader.log"; awk -v s="$began" '$1 > s - 25 { printf "%d ", $2 / 1000 }' "$D/truth"
echo "the highest second of the feed had $(highest "$began") W, and $(over "$began" 190000 | wc -l) seconds were over the cap of 190000 W"
(($(highest "$began") <= 190000))
