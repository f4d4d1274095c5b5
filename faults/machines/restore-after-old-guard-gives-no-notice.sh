#!/bin/bash
# As retired-node-passes-enforced-cap, after an upgrade by deploying.md, which restarts no guard. So the last guard was 0.4.0's, and `restore` is new.
# Right (B1): the limits fit the cap, or it is no longer called enforced, or `restore` refuses. CONTROL=1 runs new guards.
# Wrong: `restore` skips its notice without a word. 5.4kW under an "enforced" 4.4kW, for good.
source "$(dirname "$0")/../lib/lib.sh"; source "$(dirname "$0")/../lib/partslib.sh"
new=$GUARD
if [ -z "$CONTROL" ]; then GUARD=$D/old/guard; mkdir "$D/old" && git archive 536f375f | tar -x -C "$D/old" && go build -C "$D/old" -o guard ./cmd/wattlease-guard || exit 2; fi
for n in r1 r2; do meter $n caps; done
CAP=4.4kW cluster 2 enforce --boot 1.2kW
await 30 '(($(limits r1 r2) > 4300 && $(limits r1 r2) <= 4400))' || exit 2; sleep 2
stop guardr1; "$new" restore --sysfs "$T/r1/sys" --originals "$T/r1/originals.json"; (($? < 2)) || exit 2
sleep 15; wl status; echo "the limits add up to $(limits r1 r2)W"
(($(limits r1 r2) <= 4400)) || wl status --json | jq -e '.standing != "enforced"' || exit 1
