#!/bin/bash
# A real node has two sound AMD GPUs whose limits go from 500W to 560W. Both want all of it, steadily. `node test` is run on it.
# Right (quarantine.md): it passes. "A noisy sensor on a narrow range needs longer."
# Wrong: the guard needs longer to average than the manager holds a job for, so each try is broken off and begun anew. CONTROL=1: the limits go from 100W.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/partslib.sh"
for n in 1 2; do gpu r1 $n; [ -n "${CONTROL:-}" ] || put "$(gpudir r1 $n)" "power1_cap_min=${LEAST:-500}000000"; done
if [ -n "${CPU:-}" ]; then package r1 0; put "$(zonedir r1 0)" "demand=$CPU"; fi
CAP=8kW cluster 1 enforce --rest 200W --boot "${BOOT:-1200W}"; cat "$D/check"
await 40 "((\$(limits r1) > 1100))" || unfit "the load does not get its watts"
(while :; do echo "$SECONDS $(limits r1)"; sleep 0.5; done >"$D/limits") &
began=$SECONDS; wl node test r1 --wait "${WAIT:-100}s"; verdict=$?
echo "after $((SECONDS - began)) s"; uniq -f 1 "$D/limits" | head -n 60 | xargs; wl node list; exit $verdict
