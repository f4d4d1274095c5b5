#!/bin/bash
# Two real nodes share 4.6kW. The guard of one is stopped, and all floors are raised to 2kW. That node is then retired with `wattlease-guard restore`.
# Right (B1): `restore` refuses, since the node's 3.2kW do not fit beside the other's floor. CONTROL=1 raises the floors before the guard is stopped.
# Wrong: its own raise is neither reserved nor set aside, so the roots say that there is room, and the limits add up to 5.2kW.
# shellcheck source=/dev/null disable=SC2016,SC2154
source "$(dirname "$0")/../lib/lib.sh"; source "$(dirname "$0")/../lib/partslib.sh"
raise() { wl floor set 'r[1-2]' 2kW --no-wait || exit 2; sleep 5; }
for n in r1 r2; do meter $n caps; done
CAP=4.6kW cluster 2 enforce --boot 1.2kW
await 30 '(($(limits r1 r2) <= 4600 && $(limits r1) > 2200 && $(limits r2) > 2200))' || exit 2
[ -z "${CONTROL:-}" ] || raise
stop guardr1; sleep 6
[ -n "${CONTROL:-}" ] || raise
"$GUARD" restore --sysfs "$T/r1/sys" --originals "$T/r1/originals.json"; echo "restore exited $?"
sleep 5; wl status; echo "the limits add up to $(limits r1 r2)W"
(($(limits r1 r2) <= 4600))
