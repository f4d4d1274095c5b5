#!/bin/bash
# A load goes from 10kW to 80kW, and that is saved and enforced. Then an operator previews a cap of 170kW, and asks `why`.
# The page, or another operator, has read the nodes within the last second.
# Right: "held under 90kW", and the job loses watts; `why` says that it is throttled (a read shows every change saved before it was sent).
# 541ef50: "held under 160kW", "no job would lose or gain power", and "nothing is being throttled".
# CONTROL=1 gives the reading a --reason, which makes it an operator's change.
. "$(dirname "$0")/../lib/lib.sh"
CAP=190kW; up; wl job start big "$NODES" >/dev/null; wrong=0
for i in 1 2 3 4 5; do
  wl load set cooling 10kW >/dev/null; sleep 3; wl node list >/dev/null
  wl load set cooling 80kW ${CONTROL:+--reason test} >/dev/null
  wl cap set 170kW --dry-run >"$D/out"; wl why big >>"$D/out"
  grep -q 'held under 90kW' "$D/out" && ! grep -qE 'nothing is being throttled|no throttling is seen' "$D/out" || wrong=$((wrong + 1))
done
cat "$D/out"; wl cap get | grep ^ceiling; echo "$wrong of 5 were wrong"; [ $wrong = 0 ]
