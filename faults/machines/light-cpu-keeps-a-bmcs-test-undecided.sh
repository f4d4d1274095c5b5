#!/bin/bash
# Two sound nodes are capped part by part through their BMCs. Their job wants all of the GPUs, and 120W of a CPU whose range is 100W to 400W. `node test` is run on them.
# Right (quarantine.md): they pass `partly`, in "20 to 40 s behind a BMC", or at least within 150 s.
# CONTROL=1: the CPU wants 60W.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/bmclib.sh"
bmcs parts 2; bmc all "{\"demand\": {\"CPU\": $([ -n "${CONTROL:-}" ] && echo 60 || echo 120)}}"
CAP=8kW cluster enforce; serve; all_answer
within 90 draw_is '> 5000' && within 30 enforced || unfit "the job does not get its watts"
began=$SECONDS; date +%s; wl node test "$NODES" --wait 150s --json | tee "$D/result"; tell "after $((SECONDS - began)) s"; wl node list; seen '.[0].writes | map(select(.[1] == "GPU0" or .[1] == "CPU"))'
jq -e '.partly == "n[1-2]"' "$D/result"
