#!/bin/bash
# After a restore with no --cap the machine is at its floors, 76.8kW. The operator brings it back gently: `cap set 190kW --ramp 10kW/min`.
# The ramp is dropped with no word: the settings jump by 113kW within a second, and the history says "with a ramp of 10kW/min".
# Right (L17): the ceiling rises at that rate, or the request is refused. CONTROL=1 restores with --cap 77kW, and the same command ramps.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; wl backup "$D/b" >/dev/null || exit 2
for n in 1 2 3; do stop root$n; mv "$D/data-$n" "$D/data-$n.lost"; done
for n in 1 2 3; do bg root$n "$WL" restore --live "$D/b" --id $n --data "$D/data-$n" ${CONTROL:+--cap 77kW}; done; confirm; sleep 22
wl feed set 190kW >/dev/null || exit 2; wl status | grep -q hold_off && exit 2
before=$(sum); try cap set 190kW --ramp 10kW/min; sleep 3; after=$(sum); wl history --limit 1
echo "the settings went from $before W to $after W in 3 s; the ramp allows 500 W"; ((after - before < 5000))
