#!/bin/bash
# A sound real node with four GPUs is alone under a cap with room to spare. Its agent is new and its guard is the last release's, which is how the manual's upgrade leaves it.
# `node test --no-wait` is run between jobs, as quarantine.md advises, and then a job wants all of every GPU.
# Right (quarantine.md: "the next job decides it"; a test that cannot be decided waits, as for a failed sensor): the job has its watts within 40 s, or the test is refused.
# Wrong: the test is never decided, and holds this job and all later ones at an eighth of the range. Nothing names the guard. CONTROL=1: the guard is new.
# shellcheck source=/dev/null disable=SC2016
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/partslib.sh"
old=$(dirname "$FORMAT6")/wattlease-guard
[ -x "$old" ] || { old=$D/old-guard; go build -C "$(dirname "$FORMAT6")" -o "$old" ./cmd/wattlease-guard || unfit "the old guard does not build"; }
[ -n "${CONTROL:-}" ] || GUARD=$old
for n in 1 2 3 4; do gpu r1 $n; done
gpus() { local n; for n in 1 2 3 4; do put "$(gpudir r1 $n)" "demand=$1"; done; }
gpus 60; cluster 1 enforce --rest 200W; all_answer; sleep 3
wl node test r1 --no-wait || exit 0
sleep 2; wl job start 1 r1 || unfit "the job does not start"; gpus 560
await 40 '(($(limits r1) > 2200))'; right=$?
echo "the GPUs have $(limits r1) W of 2240"; wl why 1; wl status
exit $right
