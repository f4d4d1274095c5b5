#!/bin/bash
# The roots are restored while their wall clocks are an hour ahead. The clocks are put right, and they are restored again from
# the same backup. The second epoch is the lower, so every agent ignores it, and the machine stays at its floors.
# Right: the nodes have their watts about 16 s later, as after any restore. CONTROL=1: the clocks are right both times.
. "$(dirname "$0")/../lib/lib.sh"
restore() {
	for n in 1 2 3; do stop root$n; rm -r "$D/data-$n"; done
	for n in 1 2 3; do bg root$n python3 "$(dirname "$0")/../lib/skew.py" "$1" "$WL" restore --live "$D/b" --id $n --data "$D/data-$n" --cap 190kW; done
	confirm; sleep "$2"; wl history | grep recover; s=$(sum); echo "clocks $1 s ahead: settings of $s W; the floors are 76800 W"
}
CAP=190kW; up; wl backup "$D/b" >/dev/null
restore "$([ -n "$CONTROL" ] && echo 0 || echo 3600)" 22; ((s > 150000)) || exit 2
restore 0 40; wl status | grep -E '^(cap|nodes|managers|warning)'; ((s > 150000))
