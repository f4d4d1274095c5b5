#!/bin/bash
# Two real nodes share 3.8kW. One is retired as real-nodes.md says, since one of its four GPUs has fallen off the bus. Its agent runs, and reaches the roots.
# Right (real-nodes.md: "the cluster counts the node at its highest setting before the limits rise"): `restore` gives notice or refuses, and the limits fit the cap. CONTROL=1 loses no GPU.
# Wrong: the guard that gives notice does not start without that part, and `restore` lifts the other limits all the same, under an "enforced" cap.
# shellcheck source=/dev/null disable=SC2016
source "$(dirname "$0")/../lib/lib.sh"; source "$(dirname "$0")/../lib/partslib.sh"
for r in r1 r2; do for n in 1 2 3 4; do gpu $r $n; done; package $r 0; done
CAP=3.8kW cluster 2 enforce --rest 200W --boot 780W
await 30 '(($(limits r1 r2) > 3300 && $(limits r1 r2) <= 3400))' || exit 2; sleep 2
[ -n "${CONTROL:-}" ] || rm -r "$T/r1/sys/class/hwmon/hwmon5" "$T/r1/sys/devices/0000:c4:00.0"
sleep "${GAP:-8}"; stop guardr1; "$GUARD" restore --sysfs "$T/r1/sys" --originals "$T/r1/originals.json"
sleep 8; wl status; watts=$(($(limits r1 r2) + 2 * 200)); echo "the limits and the rest add up to ${watts}W"
((watts <= 3800))
