#!/bin/bash
# Two real nodes share 4.4kW, and one GPU's sensor on the first has failed. That node's guard is restarted in watch mode by mistake, and then enforces again.
# Right (real-nodes.md: a failed sensor "is not taken for an overdraw"): the cap is enforced again, and both nodes have their shares. CONTROL=1 fails no sensor.
# Wrong: no reading of that node can clear it, so it stays at its floor and counts at its highest setting for as long as the sensor has failed.
source "$(dirname "$0")/../lib/lib.sh"; source "$(dirname "$0")/../lib/partslib.sh"
for r in r1 r2; do for n in 1 2 3 4; do gpu $r $n; done; package $r 0; done
CAP=4.4kW cluster 2 enforce --rest 200W --boot 1020W
shared='(($(limits r1 r2) > 3800 && $(limits r1 r2) <= 4000))'; await 30 "$shared" || exit 2
fail() { until rm "$1" && mkdir "$1"; do :; done 2>/dev/null; } # a read of it then fails
[ -n "$CONTROL" ] || fail "$(gpudir r1 1)/power1_average"; sleep 6; wl status
stop guardr1; guard r1 watch; await 15 'wl status --json | jq -e ".standing != \"enforced\"" >/dev/null' || exit 2; sleep 3
stop guardr1; guard r1 enforce; sleep 30; wl status; echo "the limits are $(limits r1)W and $(limits r2)W"
eval "$shared" && wl status --json | jq -e '.standing == "enforced"'
