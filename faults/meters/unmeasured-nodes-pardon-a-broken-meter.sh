#!/usr/bin/env bash
# The building's meter reads 86% of the truth for good, and is caught under its nodes. The roots are then restored from a backup that has the catch. HOW=manager kills the manager for 20 s instead.
# Right (meters.md): it stays in doubt "until its readings grow by more than the whole feed can have", and the feed stays under the cap. CONTROL=1 leaves out the restore.
# Wrong: nodes that are not measured count as drawing nothing, so the meter seems to have gained on them. It is believed again, and the feed has 207kW of 200kW for 5 s.
# shellcheck source=/dev/null
here=$(dirname "$0"); source "$here/../lib/lib.sh"; source "$here/../lib/restorelib.sh"; source "$here/plantlib.sh"
CAP=200kW hungry; plant n01 n64 20000 0
echo "meters: [{name: building, includes_nodes: true, other_most: 90kW, other_rise: 5kW, late: 0s, $SOURCE}]" >"$D/meters.yaml"
bg reader "$WL" meter --file "$D/meters.yaml"; within 60 status_is '.loads_w > 20000 and .loads_w < 45000' || unfit "the meter does not count"; sleep 10
echo 0.86 >"$D/gain"; within 30 status_is '.loads_w == 90000' || unfit "the meter is not caught"
sleep 15; wl backup "$D/b" >/dev/null || unfit "no backup"; began=$(date +%s)
case ${CONTROL:+none}${HOW:-} in
none*) ;;
manager) crash manager; sleep 20; bg manager "$WL" manager --id 1 --listen "$NET.10:0";;
*) restore_all TERM;;
esac
holds() { (($(highest "$began") <= 200000)); }
throughout 45 holds || sleep 10; cat "$D/reader.log"; awk -v s="$began" '$1 > s { printf "%d/%d ", $2 / 1000, $3 / 1000 }' "$D/truth"
echo "the feed had $(highest "$began") W"; holds
