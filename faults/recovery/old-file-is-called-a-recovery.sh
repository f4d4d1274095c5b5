#!/bin/bash
# A cluster is created for the first time, with no --cap, so it waits for `cap set`. Nothing was ever recovered or changed.
# Right: `status` lists no pending change that it cannot name, and no answer speaks of a recovery. CONTROL=1 names the cap with --create.
# Wrong: "finish a change that is not in the history; waits for n[01-64]", "at the floor after a recovery of the roots", and "190kW before the recovery".
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"
wl init "$D/c" --nodes "$NODES" --cap 190kW --roots "$NET.1,$NET.2,$NET.3" >/dev/null || exit 2
for n in 1 2 3; do root $n --create ${CONTROL:+--cap 190kW}; done; bg manager "$WL" manager --id 1 --listen "$NET.10:0"; agent "$NODES"; all_answer; sleep 4
{ wl status; wl why n01; wl confirm --dry-run; } 2>&1 | tee "$D/said"
! grep -qE 'not in the history|(after a|before the) recovery' "$D/said"
