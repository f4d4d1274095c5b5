#!/bin/bash
# Another program lifts a real node's limits now and then, and then for 6 s on end. They read back as it wrote them. It then stops, and the job goes on with busy GPUs and a light processor.
# Right (C6, C16): every part obeys the limit that reads back, so the node has its share again soon after it has obeyed for 5 s, or else `why` says `probation`. CONTROL=1 keeps the processor busy.
# Wrong: the busy GPUs get an eighth of the range for 5 minutes. Status has no warning, and `why` blames the cap and advises a higher priority.
# shellcheck source=/dev/null disable=SC2016
source "$(dirname "$0")/../lib/lib.sh"; source "$(dirname "$0")/../lib/partslib.sh"
for r in r1 r2; do for n in 1 2 3 4; do gpu $r $n; done; package $r 0; done
CAP=4.2kW cluster 2 enforce --rest 200W --boot 780W
await 30 '(($(limits r1 r2) > 3600 && $(limits r1 r2) <= 3800))' || exit 2; sleep 3
for _ in 1 2 3 4 5 6; do put "$(zonedir r1 0)" enabled=0 demand=420; sleep 3.4; done
for ((end = SECONDS + 6; SECONDS < end; )); do
	put "$(zonedir r1 0)" enabled=0; for n in 1 2 3 4; do put "$(gpudir r1 $n)" power1_cap=560000000; done; sleep 0.02
done
[ -n "${CONTROL:-}" ] || put "$(zonedir r1 0)" demand=120
sleep 30; wl status; wl why r1; echo "the limits of r1 add up to $(limits r1)W"
(($(limits r1) > 1500)) || wl why r1 --json | grep -q probation
