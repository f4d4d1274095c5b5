#!/bin/bash
# Two real nodes have four GPUs and a package each. All are busy, but for one GPU of r1. `node test` is run on both.
# Right: r2 passes, r1 is not said to have passed, the command exits 5, and r1 is not held down afterwards. CONTROL=1 loads that GPU too, and expects both to pass.
# Wrong: both "passed", though nothing tested the idle GPU.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/partslib.sh"
for r in r1 r2; do for n in 1 2 3 4; do gpu $r $n; done; package $r 0; done
[ -n "${CONTROL:-}" ] || put "$(gpudir r1 1)" demand=60
CAP=8kW cluster 2 enforce --rest 200W --boot 1020W
await 30 "((\$(limits r1) > 2000 && \$(limits r2) > 2000))" || exit 2
wl node test 'r[1-2]' --json >"$D/result"; said=$?; cat "$D/result"
[ -z "${CONTROL:-}" ] || exit "$said"
((said == 5)) && jq -e '.passed == "r2" and .failed == ""' "$D/result" && await 30 "((\$(limits r1) > 2000))"
