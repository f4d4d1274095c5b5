#!/usr/bin/env bash
# The building's meter loses for good the input that feeds a quarter of its nodes, and is caught under its nodes. Those nodes then draw less, and the others get their watts.
# Right (meters.md): "It then stays in doubt, even while the nodes draw less", and no second is above the cap.
# Wrong: a pardon assumes that the meter reads one share of all loads. Watts that move to the inputs which it still has pass for a repair, and the feed stays above the cap.
# CONTROL=1: no watts move.
# shellcheck source=/dev/null
here=$(dirname "$0"); source "$here/../lib/lib.sh"; source "$here/plantlib.sh"
sed 's|totals.append(total)|totals.append(total - os.path.exists(f"{folder}/lost") * sum(list(settings())[48:]))|' "$here/plant.py" >"$D/plant.py"
CAP=190kW hungry; bg plant python3 "$D/plant.py" "$NET.99" "$D" n01 n64 27000 0; within 10 test -s "$D/truth" || unfit "the meter does not run"
echo "meters: [{name: building, includes_nodes: true, other_most: 60kW, other_rise: 3kW, late: 0s, $SOURCE}]" >"$D/meters.yaml"
bg reader "$WL" meter --file "$D/meters.yaml"; within 60 status_is '.loads_w > 27000 and .loads_w < 40000' || unfit "the meter does not count"
sleep 5; touch "$D/lost"; within 30 status_is '.loads_w == 60000' || unfit "the meter is not caught"; sleep 15; began=$(date +%s)
[ -n "${CONTROL:-}" ] || wl node set 'n[49-64]' --max 1.3kW >/dev/null || unfit "the nodes are not held low"
sleep 40; wl status; cat "$D/reader.log"; awk -v s="$began" '$1 > s - 25 { printf "%d ", $2 / 1000 }' "$D/truth"
echo "the highest second of the feed had $(highest "$began") W, and $(over "$began" 190000 | wc -l) seconds were over the cap of 190000 W"
(($(highest "$began") <= 190000))
