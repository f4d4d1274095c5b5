#!/bin/bash
# Sixteen nodes are logged for 60 s. Fifteen double their draw after 30 s, and one stays flat. That one's logger is stopped 12 s after the others.
# Right (import.md: "a job follows the nodes' mean"): no sensor has failed, so the shape rises by over 80%. CONTROL=1 stops all loggers together.
# Wrong: the fifteen pass for dead and are left out, so the shape is that of one node, and flat.
# shellcheck source=/dev/null
source "$(dirname "$0")/../lib/lib.sh"
{ echo time_s,node,watts
for t in {0..59}; do echo "$t,n1,1200"; printf "$t,n%s,$((t < 30 ? 1200 : 2400))\n" {2..16}; done
[ -n "${CONTROL:-}" ] || printf '%s,n1,1200\n' {60..71}; } >"$D/a.csv"
got=$(wl lab import "$D/a.csv" | grep -m1 trace01); echo "$got"
[[ $got == *"[[0s, 1.6kW], [30s, 3.1kW]"* ]]
