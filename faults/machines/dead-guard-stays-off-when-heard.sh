#!/bin/bash
# Two real nodes share 3.4kW. The guard of one is stopped, which leaves it at its floor. Its agent is down for a while, so `node off` takes the machine for off. Then the agent is back.
# Right (C17: if a running machine was taken for off, leases make room within 5 s): the roots hear that it runs, and reserve its floor again. CONTROL=1 starts the guard again too.
# Wrong: they use that word only to refuse `node off`. The limits add up to more than an "enforced" cap, and `status` says nothing.
# shellcheck source=/dev/null disable=SC2016,SC2154
source "$(dirname "$0")/../lib/lib.sh"; source "$(dirname "$0")/../lib/partslib.sh"
for n in r1 r2; do meter $n caps; done
CAP=3.4kW cluster 2 enforce --boot 1.2kW
await 30 '(($(limits r1 r2) <= 3400 && $(limits r1) > 1600 && $(limits r2) > 1600))' || exit 2
stop agentr1; stop guardr1; sleep 5
await 30 'wl node off r1' || exit 2
sleep 2; real r1
[ -z "${CONTROL:-}" ] || guard r1 enforce
sleep 15; wl status; echo "the limits add up to $(limits r1 r2)W"
(($(limits r1 r2) <= 3400))
