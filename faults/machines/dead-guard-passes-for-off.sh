#!/bin/bash
# Two real nodes share 4.4kW. The guard of one is killed and does not come back, so its limit stays at 2.2kW. Its agent runs, and reaches the roots.
# Right (promises.md: `node off` mistakes a running machine only if it is paused or cut off): `node off` refuses. CONTROL=1 leaves the guard running.
# Wrong: it is saved, and the limits add up to 5.4kW.
# shellcheck source=/dev/null disable=SC2016,SC2154
source "$(dirname "$0")/../lib/lib.sh"; source "$(dirname "$0")/../lib/partslib.sh"
for n in r1 r2; do meter $n caps; done
CAP=4.4kW cluster 2 enforce --boot 1.2kW
await 30 '(($(limits r1 r2) <= 4400 && $(limits r1) > 2100 && $(limits r2) > 2100))' || exit 2
[ -n "${CONTROL:-}" ] || kill -KILL "$PID_guardr1"
sleep 15; wl node off r1; code=$?
sleep 8; wl status; echo "node off exited $code, and the limits add up to $(limits r1 r2)W"
((code != 0 && $(limits r1 r2) <= 4400))
