#!/bin/bash
# The backup holds a limit of 100kW that starts in 50 s. After a restore, and before the cap is named, an operator puts in floors of 2kW, 128kW in all.
# Right: that is refused, as at any other time, since it does not fit the coming limit; or else those floors do not go out. The limit holds from its start.
# 541ef50: it is saved with no note, goes out after `limit confirm`, and the settings stay at 128kW through the limit. `node on` takes the same path.
# A floor that does not fit a circuit is saved too, and then holds that circuit's nodes at their old floors for good. CONTROL=1 names the cap first.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; cd "$D" || exit 2; start=$(($(date +%s) + 50))
wl limit add dr 100kW --from "$(date -d @$start +%FT%T%:z)" --for 1h; wl backup b >/dev/null
kill $PID_root1 $PID_root2 $PID_root3; wait $PID_root1 $PID_root2 $PID_root3; restoring=()
for n in 1 2 3; do mv "data-$n" "lost-$n"; wl restore --live b --id $n --data "data-$n" --exit >/dev/null 2>&1 & restoring+=($!); done
wait "${restoring[@]}"; for n in 1 2 3; do root $n; done; sleep 22
[ "$CONTROL" ] && wl cap set 190kW >/dev/null 2>&1
try floor set "$NODES" 2kW --no-wait; try cap set 190kW; try limit confirm; confirm
sleep $((start + 8 - $(date +%s))); wl status | grep -E '^(ceiling|limit|floors)'
settings=$(sum); echo "8 s into the limit, the settings are $settings W"; [ "$settings" -le 100000 ]
