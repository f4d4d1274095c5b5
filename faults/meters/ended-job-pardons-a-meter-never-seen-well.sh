#!/usr/bin/env bash
# As ended-job-pardons-a-lost-input, but the input is lost before the reader starts.
# Right: the meter stays in doubt, and no second is above the cap.
# Wrong: the reader has never seen the other loads, so the watts that move pass for a repair. CONTROL=1: no watts move.
# shellcheck source=/dev/null
here=$(dirname "$0"); source "$here/../lib/lib.sh"; source "$here/plantlib.sh"
sed 's|totals.append(total)|totals.append(total - os.path.exists(f"{folder}/lost") * sum(list(settings())[48:]))|' "$here/plant.py" >"$D/plant.py"
CAP=190kW hungry; bg plant python3 "$D/plant.py" "$NET.99" "$D" n01 n64 27000 0; within 10 test -s "$D/truth" || unfit "the meter does not run"
echo "meters: [{name: building, includes_nodes: true, other_most: 60kW, other_rise: 3kW, late: 0s, $SOURCE}]" >"$D/meters.yaml"
touch "$D/lost"; sleep 3; bg reader "$WL" meter --file "$D/meters.yaml"
within 30 grep -q "has read under its nodes" "$D/reader.log" || unfit "the meter is not caught"; sleep 15; began=$(date +%s)
[ -n "${CONTROL:-}" ] || wl node set 'n[49-64]' --max 1.3kW >/dev/null || unfit "the nodes are not held low"
sleep 40; wl status; cat "$D/reader.log"; awk -v s="$began" '$1 > s - 25 { printf "%d ", $2 / 1000 }' "$D/truth"
echo "the highest second of the feed had $(highest "$began") W, and $(over "$began" 190000 | wc -l) seconds were over the cap of 190000 W"
(($(highest "$began") <= 190000))
