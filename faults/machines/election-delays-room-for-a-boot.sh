#!/bin/bash
# A DaemonSet's idle node reboots, and its kubelet starts a job's pods after 5.5 s. The roots' leader dies 3 s into that. The manager runs throughout.
# Right (kubernetes.md: "The others are cut within 5 s of its last word"; a minority of roots may fail): the cap holds.
# Wrong: only the old leader knew since when the node was silent, so the new one waits a whole lease again. CONTROL=1: a follower dies.
# shellcheck source=/dev/null disable=SC2154
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/partslib.sh"
export KUBERNETES_SERVICE_HOST=$NET.99 # as in every pod
for r in r1 r2 r3; do for n in 1 2 3 4; do gpu $r $n; done; done
gpus() { local n; for n in 1 2 3 4; do put "$(gpudir r1 $n)" "$@"; done; }
gpus demand=60; CAP=5.4kW cluster 3 enforce --rest 200W; all_answer
others_have_the_rest() { (($(limits r2 r3) > 4100)); }
within 30 others_have_the_rest || unfit "the busy nodes do not get the idle one's watts"
victim=$(leader); [ -z "${CONTROL:-}" ] || victim=$((victim % 3 + 1))
kill -9 "$PID_agentr1" "$PID_guardr1"; sleep 3; crash "root$victim"; sleep 2.5
gpus power1_cap=560000000 demand=560
fits() { local draw=$((600 + $(limits r1 r2 r3))); ((draw <= 5400)) || { echo "$draw W drawn; the cap is $(wl status --json | jq -r .standing)"; false; }; }
throughout 5 fits
