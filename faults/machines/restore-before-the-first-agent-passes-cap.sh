#!/bin/bash
# Two real nodes are registered under 4.4kW. One has a guard, but its agent has never run, and it is retired with `wattlease-guard restore`.
# Right (B1): the limits fit the cap, as `restore` refuses. CONTROL=1 runs its agent.
# Wrong: the guard takes the machine for one that is in no cluster, so the limits add up to 6.4kW under an "enforced" cap.
# shellcheck source=/dev/null disable=SC2016,SC2154,SC2317,SC2329
source "$(dirname "$0")/../lib/lib.sh"; source "$(dirname "$0")/../lib/partslib.sh"
for n in r1 r2; do meter $n caps; done
real() { [ "$1${CONTROL:-}" = r1 ] || bg "agent$1" "$WL" node --name "$1" --listen "$NET.$((20 + ${1#r})):7401" --guard "$T/$1/socket"; }
CAP=4.4kW cluster 2 enforce --boot 1.2kW
await 30 '(($(limits r1 r2) <= 4400 && $(limits r1 r2) > 4300))' || exit 2; sleep 2
stop guardr1; "$GUARD" restore --sysfs "$T/r1/sys" --originals "$T/r1/originals.json"; echo "restore exited $?"
sleep 5; wl status; echo "the limits add up to $(limits r1 r2)W"
(($(limits r1 r2) <= 4400))
