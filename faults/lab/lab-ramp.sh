#!/bin/bash
# On a lab's cluster, an operator lowers the cap with --ramp, and the cluster does just as limits.md says.
# The lab records that as a lowering at once, and fails the run for `cap` and `cap_change`, with exit 1.
# Right: exit 0, or 2 for a run that cannot be judged. CONTROL=1 leaves out --ramp.
. "$(dirname "$0")/../lib/lib.sh"; . "$(dirname "$0")/../lib/lablib.sh"
lab 16; ramp=(--ramp 200kW/min); [ -n "$CONTROL" ] && ramp=()
try cap set 120kW "${ramp[@]}"; verdict; ((code != 1))
