#!/bin/bash
# A real node has a CPU and four GPUs. Its guard has been restarted with the new version, and its agent is still the last release's.
# `node test` is run under a load that leaves one GPU idle.
# Right (quarantine.md: "The load must want clearly more than the test's setting from every part, or the node passes only `partly`"): it is not said to have passed in full.
# Wrong: "passed", exit 0. The new guard no longer sends `Slack`, and the old agent reads that as "every part was held". CONTROL=1: the guard is old too.
# shellcheck source=/dev/null disable=SC2016
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/partslib.sh"
old=$(dirname "$FORMAT6")/wattlease-guard
[ -x "$old" ] || { old=$D/old-guard; go build -C "$(dirname "$FORMAT6")" -o "$old" ./cmd/wattlease-guard || unfit "the old guard does not build"; }
[ -z "${CONTROL:-}" ] || GUARD=$old
real() { bg "agent$1" "$FORMAT6" node --name "$1" --listen "$NET.21:7401" --guard "$T/$1/socket"; }
package r1 0; for n in 1 2 3 4; do gpu r1 $n; done; put "$(gpudir r1 1)" demand=60
cluster 1 enforce --rest 200W --boot 1020W; all_answer; sleep 3
wl node test r1 --json | tee "$D/result"
jq -e '.passed == ""' "$D/result" >/dev/null
