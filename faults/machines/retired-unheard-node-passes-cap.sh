#!/bin/bash
# Two real nodes share 4.4kW. One is retired with `wattlease-guard restore` after its agent was stopped.
# Right (B1): the limits fit the cap, as `restore` refuses. Wrong: 5.4kW under an "enforced" 4.4kW, for good. CONTROL=1 leaves the agent running.
source "$(dirname "$0")/../lib/lib.sh"; source "$(dirname "$0")/../lib/partslib.sh"
for n in r1 r2; do meter $n caps; done
CAP=4.4kW cluster 2 enforce --boot 1.2kW
await 30 '(($(limits r1 r2) > 4300 && $(limits r1 r2) <= 4400 && $(limits r1) > 1200 && $(limits r2) > 1200))' || exit 2; sleep 2
[ -n "$CONTROL" ] || stop agentr1
stop guardr1; "$GUARD" restore --sysfs "$T/r1/sys" --originals "$T/r1/originals.json"; (($? < 2)) || exit 2
sleep 5; wl status; echo "the limits add up to $(limits r1 r2)W"
(($(limits r1 r2) <= 4400))
