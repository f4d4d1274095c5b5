#!/bin/bash
# Two real nodes share 4.4kW. One hangs at 2.2kW, and the other is retired as real-nodes.md says.
# Right (B1): the limits fit the cap, as `restore` refuses while the cluster cannot make room. CONTROL=1 hangs nothing.
# Wrong: `restore` takes any answer and 8 s for room, so it exits 0 with no word, and the limits add up to 5.4kW for good.
# shellcheck source=/dev/null disable=SC2016,SC2154
source "$(dirname "$0")/../lib/lib.sh"; source "$(dirname "$0")/../lib/partslib.sh"
for n in r1 r2; do meter $n caps; done
CAP=4.4kW cluster 2 enforce --boot 1.2kW
await 30 '(($(limits r1 r2) <= 4400 && $(limits r1) > 2100 && $(limits r2) > 2100))' || exit 2; sleep 2
[ -n "${CONTROL:-}" ] || kill -STOP "$PID_guardr2" "$PID_agentr2"
stop guardr1; "$GUARD" restore --sysfs "$T/r1/sys" --originals "$T/r1/originals.json"; echo "restore exited $?"
sleep 5; wl status; echo "the limits add up to $(limits r1 r2)W"
(($(limits r1 r2) <= 4400))
