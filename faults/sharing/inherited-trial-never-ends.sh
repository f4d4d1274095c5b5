#!/bin/bash
# One GPU of a real node has had no working sensor all along. The others ignore their limits, and are mended while the job idles. The agent is restarted, and the job goes on.
# Right (real-nodes.md: "The other sensors can clear an overdraw, unless the failed one helped to show it"): the node passes its trial and gets its watts. CONTROL=1 restarts nothing.
# Wrong: the new agent suspects every part, so no reading counts, and the node stays at an eighth of its range for good. WAIT=320 shows that the 5 minutes do not end it.
# shellcheck source=/dev/null disable=SC2016
source "$(dirname "$0")/../lib/lib.sh"; source "$(dirname "$0")/../lib/partslib.sh"
for r in r1 r2; do for n in 1 2 3 4; do gpu $r $n; done; package $r 0; done
gpus() { local n; for n in 1 2 3; do put "$(gpudir r1 $n)" "$@"; done; }
CAP=6kW cluster 2 enforce --rest 200W --boot 780W
await 30 '(($(limits r1) > 2500))' || exit 2
put "$(gpudir r1 4)" shows=9000000000; sleep 3
gpus demand=90; wl job start j r1 --max 1.2kW >/dev/null; sleep 2
gpus shows=560000000; await 15 'wl status | grep -q devices_departing' || exit 2; sleep 2
gpus shows=; wl job end j >/dev/null; await 20 '! wl status | grep -q devices_departing' || exit 2; sleep 2
[ -n "${CONTROL:-}" ] || { stop agentr1; real r1; }; sleep 3
gpus demand=560; await "${WAIT:-30}" '(($(limits r1) > 2500))'; code=$?
wl status; wl why r1; echo "the limits of r1 add up to $(limits r1)W"; exit $code
