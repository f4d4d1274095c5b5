#!/bin/bash
# Two nodes are logged for 60 s. One doubles its draw after 30 s, and one stays flat. That one's logger is stopped 12 s after the other.
# Right (import.md: "a job follows the nodes' mean"): no sensor has failed, so the shape rises by half. CONTROL=1 stops both loggers together.
# Wrong: the first passes for dead and is left out, so the shape is flat. The same happens whenever half the loggers are late.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
{ echo time_s,node,watts
for t in {0..59}; do echo "$t,n1,1200"; echo "$t,n2,$((t < 30 ? 1200 : 2400))"; done
[ -n "${CONTROL:-}" ] || printf '%s,n1,1200\n' {60..71}; } >"$D/a.csv"
got=$(wl lab import "$D/a.csv" | grep -m1 trace01); echo "$got"
[[ $got == *"[[0s, 2.07kW], [30s, 3.1kW]"* ]]
