#!/bin/bash
# Two real nodes share 4.4kW. One is taken out with `node remove`, and then retired as real-nodes.md says. Its agent still runs, and tells the roots.
# Right (real-nodes.md: "the cluster counts the node at its highest setting before the limits rise"): the limits fit the cap. CONTROL=1 does not remove it first.
# Wrong: a removed machine that watches counts only at its floor, so 6.4kW is drawn for good, while status says 4.4kW at most.
source "$(dirname "$0")/../lib/lib.sh"; source "$(dirname "$0")/../lib/partslib.sh"
for n in r1 r2; do meter $n caps; done
CAP=4.4kW cluster 2 enforce --boot 1.2kW
await 30 '(($(limits r1 r2) > 4300 && $(limits r1 r2) <= 4400 && $(limits r1) > 1200 && $(limits r2) > 1200))' || exit 2; sleep 2
[ -n "$CONTROL" ] || wl node remove r1 || exit 2
stop guardr1; "$GUARD" restore --sysfs "$T/r1/sys" --originals "$T/r1/originals.json" || exit 2
sleep 15; wl status; echo "the limits add up to $(limits r1 r2)W"
(($(limits r1 r2) <= 4400))
