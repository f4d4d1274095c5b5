#!/bin/bash
# The roots are restored while their clocks are a minute ahead, and the agents follow them and stop. The roots are restored again with right clocks.
# Right (B5): agents that start once that minute has passed get their watts. CONTROL=1: the clocks are right both times.
# Wrong: they take the true cluster for one that was replaced, and stay at their floors until their caches are emptied.
. "$(dirname "$0")/../lib/lib.sh"
restore() {
	for n in 1 2 3; do stop root$n; rm -r "$D/data-$n"; done
	for n in 1 2 3; do bg root$n python3 "$(dirname "$0")/../lib/skew.py" "$1" "$WL" restore --live "$D/b" --id $n --data "$D/data-$n" --cap 190kW; done; confirm
}
served() { for _ in {1..35}; do sleep 1; s=$(sum); ((s > 150000)) && return; done; false; }
CAP=190kW; up; wl backup "$D/b" >/dev/null
restore "$([ -n "$CONTROL" ] && echo 0 || echo 60)"; passed=$((SECONDS + 62)); sleep 10; served || exit 2
stop agent; restore 0; while ((SECONDS < passed)); do sleep 1; done
agent "$NODES"; served; echo "settings of $s W; the floors are 76800 W"; ((s > 150000))
