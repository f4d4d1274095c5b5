#!/bin/bash
# Two real nodes of four GPUs have their cap lowered to 3.6kW. On the first, one GPU's sensor fails, and another GPU then draws 560W whatever its limit reads.
# Right (C16): the node is named and the draw is brought under the cap, or the cap is not called enforced. CONTROL=1 fails no sensor.
# Wrong: the GPU with no sensor is judged as if it drew nothing, so its share covers the other's excess.
source "$(dirname "$0")/../lib/lib.sh"; source "$(dirname "$0")/../lib/partslib.sh"
for r in r1 r2; do for n in 1 2 3 4; do gpu $r $n; done; package $r 0; done
fail() { until rm "$1" && mkdir "$1"; do :; done 2>/dev/null; } # a read of it then fails
CAP=4kW cluster 2 enforce --rest 200W --boot 1020W
await 30 '(($(limits r1 r2) > 3500 && $(limits r1 r2) <= 3600))' || exit 2
[ -n "$CONTROL" ] || fail "$(gpudir r1 1)/power1_average"; sleep 3
put "$(gpudir r1 2)" shows=560000000; sleep 3
wl cap set 3.6kW --wait 8s; sleep 10; wl status
drawn=$(($(limits r1 r2) - $(cat "$(gpudir r1 2)/power1_cap") / 1000000 + 560 + 2 * 200)); echo "the nodes draw ${drawn}W"
((drawn <= 3600)) || wl status --json | jq -e '.standing != "enforced"'
