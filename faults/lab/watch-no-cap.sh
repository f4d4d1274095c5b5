#!/bin/bash
# A backup is restored without --cap, as the manual advises when in doubt, and every node is rightly at its floor.
# `audit --watch` takes "no cap named" for a cap of 0 W, says BROKEN and exits 1.
# Right: it reports no excess: those looks are ok or not judged. CONTROL=1 names a cap.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; wl backup "$D/b" >/dev/null
for n in 1 2 3; do stop root$n; mv "$D/data-$n" "$D/data-$n.lost"; done
for n in 1 2 3; do bg root$n "$WL" restore --live "$D/b" --id $n --data "$D/data-$n" ${CONTROL:+--cap 190kW}; done; sleep 3
wl audit --watch --for 9s; code=$?; echo "[exit $code]"; ((code != 1))
