#!/bin/bash
# Three real nodes with four GPUs share 5.4kW, and their guards run in pods. r1 is idle, and its machine dies.
# Right (kubernetes.md): the others are cut to make room for all that it can draw, which leaves their GPUs about 2.5kW.
# Wrong: its manager and the roots both keep that room for a moment, so the others go to their floors for a second. CONTROL=1: the guards run in no pods.
# shellcheck source=/dev/null disable=SC2016
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/partslib.sh"
[ -n "${CONTROL:-}" ] || export KUBERNETES_SERVICE_HOST=$NET.99 # as in every pod
for r in r1 r2 r3; do for n in 1 2 3 4; do gpu $r $n; done; done
for n in 1 2 3 4; do put "$(gpudir r1 $n)" demand=60; done
CAP=5.4kW cluster 3 enforce --rest 200W; all_answer
others_have_the_rest() { (($(limits r2 r3) > 4100)); }
within 50 others_have_the_rest || unfit "the busy nodes do not get the idle one's watts"
[ -z "${RAMP:-}" ] || wl ramp set "$RAMP" || unfit "no ramp"
sleep 3; kill -9 "$PID_agentr1" "$PID_guardr1"; began=$SECONDS
while ((SECONDS < began + 15)); do echo "$((SECONDS - began)) $(limits r2 r3)"; sleep 0.05; done >"$D/limits"
uniq -f 1 "$D/limits"; awk '$2 < 2200 { low = 1 } END { exit low }' "$D/limits"
